# A straggler's `SELECT *` returned null

**Found by:** an independent review.

**Symptom:** After contract, the old column's position held null once the new version had changed the row.

**Cause:** Contract stopped deriving the old column, and a trigger cleared it so that it could not be outdated.

**Fix:** A trigger derives it until cleanup. See [the design](postgres-old-names-until-cleanup.md).

**Tests:** `StragglersIT`, `CleanupIT.stragglerReadsNoOutdatedValueByPosition`.

# A straggler's subquery deleted another table's rows

**Found by:** a developer, who documented it. An independent review listed it as the worst open bug.

**Symptom:** After `disable-old-shape` or contract, `DELETE FROM pickups WHERE address IN (SELECT address FROM shipments)` deleted every row.

**Cause:** Both steps renamed the old column, so `address` in the subquery bound to `pickups`.

**Fix:** The old column keeps its name and its derived value until cleanup. The upgrade gives a disabled table its names back. See [the design](postgres-old-names-until-cleanup.md).

**Open:** A table that 0.4.0 has contracted, and every table after cleanup, as after any `DROP COLUMN`.

**Tests:** `StragglersIT`, `CleanupIT.oldNameInASubqueryDoesNotBindToTheOuterQuery`. The open case is an expected failure in `CleanupKnownIssuesIT`.

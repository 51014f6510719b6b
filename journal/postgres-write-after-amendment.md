# An amendment undid an acknowledged write

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `UPDATE t SET weight = 50` read back as 5.

**Cause:** The value equalled the stored one, so the trigger saw no change and derived it with the new plan.

**Fix:** In a later attempt, a trigger with `UPDATE OF` marks statements that assign a source. The targets stay only if they give that value.

**Reversed** for an assignment of the stored value, because [an unchanged save then lost a written value](postgres-amendment-reaches-old-shape-late.md).

# An amendment undid an acknowledged write

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `UPDATE t SET weight = 50` read back as 5.

**Cause:** The value equalled the stored one, so the trigger saw no change and derived it with the new plan.

**Fix:** In a later attempt, a trigger with `UPDATE OF` marks statements that assign a source. The targets stay only if they give that value.

An assignment of the stored value now fails until the row is converted, because [an unchanged save lost a written value](postgres-amendment-reaches-old-shape-late.md).

**Test:** `WriterShapeIT.writeOfTheStoredValueSurvivesAnAmendment`.

# Conversion skipped deferrable constraints and references to the table

**Found by.** An independent tester.

**Symptom.** Refinement stored duplicates under a `DEFERRABLE` unique constraint. An amendment left references dangling under a valid key.

**Cause.** Conversion takes the replica role, so that no trigger of the application fires. PostgreSQL enforces these constraints by triggers too, and the driver made up only for the table's own foreign keys.

**Fix.** With a deferrable constraint on a new column, conversion stays in the origin role, or waits if an application's trigger would then fire. A check in `RETURNING` was rejected, because it cannot see the other rows of its statement.
For a reference, such a check suffices: the row fails if its referenced value would change. The origin role would have run the key's action, and stopped conversion for every referenced table with a trigger.

**Test.** `ConversionEffectsIT`.

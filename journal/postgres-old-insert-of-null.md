# After contract, an old insert of null got the default

**Found by:** an independent tester, who attacked [the new contract](postgres-old-names-until-cleanup.md).

**Symptom:** With `access: table`, `INSERT (id, discount) VALUES (1, NULL)` succeeded, and the new column got its default instead of the translation of null. A row that changed its partition got a dropped column's default in place of its null.

**Cause:** Contract gave the old columns the default null, so a trigger could not tell null from an omission. It also tested for null before it tested the stamp.

**Fix:** Such a column's default sets a transaction's flag, which the trigger reads and clears. Keeping the constant default instead would have passed an old insert of that value, which is wrong once the new column has another default. The stamp is tested first.

**Tests:** `CleanupIT.oldInsertOfNullIsNotTakenForAnOmission` and `rowThatChangesItsPartitionKeepsANullInADroppedColumn`.

# A renamed enum label left different values at the sites

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** A label was renamed and added again, at the standby and then at the primary. A row that was inserted in between had another value after the cutover.

**Cause.** The stream names a value by its label, and no fingerprint included the labels.

**Fix.** They are in the fingerprint of each table with a type of the user's. Text search mappings and dictionaries are in that of each table with a generated column.

**Test.** `MoveStandbyIT.renamedEnumLabelAndTextSearchMappingInvalidateTheVerification`.

**Cost.** `ALTER TYPE ... ADD VALUE` repeats those tables' comparison too.

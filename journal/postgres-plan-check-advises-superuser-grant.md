# The plan check advised granting a superuser's role

**Found by** an independent test of the fixes to the PostgreSQL schema change.

**Symptom.** For a partition that a superuser had created, `migrate start` advised `GRANT postgres TO` the driver's role, which could then become that superuser.

**Cause.** The remedy for a table was also given for each partition.

**Fix.** For a partition with another owner than its table's, the remedy is `ALTER TABLE ... OWNER TO` the table's owner, as in `migrate status`.

**Test.** `PartitionOwnerIT.planCheckDoesNotAdviseGrantingThePartitionOwnersRole`.

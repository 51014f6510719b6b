# TRUNCATE of a partitioned table deadlocked with the driver's inspections

**Found by** a developer, [as a rare failure of a test](postgres-scheduler-races.md).

**Symptom.** `TRUNCATE` failed with `40P01`. With a client that truncated all the time and a `deadlock_timeout` of 30 ms, it failed 39 times in about a minute.

**Cause.** `pg_partition_tree` keeps the partitions' locks, and takes none on their table. The server's log showed two statements that requested the table's lock afterwards: the query of a column's dependents (185 deadlocks) and the sample of `plan check` (7).

**Fix.** The former reads `pg_inherits`, which locks nothing. The transactions of `plan check` lock the table first. The same run then had no failed `TRUNCATE`. A concurrent index build was twice the victim of PostgreSQL's own deadlock with it, and was repeated.

**Options.** A short lock timeout in every inspection would also end their harmless waits. Replacing `pg_partition_tree` everywhere would make the repairs miss a partition that their snapshot lacks.

**Test.** `LockDeadlineIT.queryOfDependentsDoesNotDeadlockWithTruncate`.

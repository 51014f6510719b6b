# One statement stopped the stream, and status named no problem

**Found by** an independent test of the PostgreSQL move.

**Symptom.** The apply worker failed without end after a delete in a table without a key that had a `json` column, or a `TRUNCATE` of a table that a partitioned table references.

**Cause.** `json` has no equality operator. A published `TRUNCATE` omits partitioned tables, so the standby finds a foreign key from a table that is not in the list. Nothing read the subscription's error counts.

**Fix.** `plan check` refuses the first. For the second, triggers put a row into the stream before and after the `TRUNCATE`. On these the standby drops the foreign keys, and adds them to the empty table,
in the same transaction. `StreamMonitor` reports any other repeated error, and invalidates the verification, since a repair may skip a transaction.

**Test.** `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`, and in `MoveStreamIT`, `planWithoutOperationsMovesInvalidRowsTruncationsAndNewPartitions` and `errorsOfTheCopyAndTheStreamAreReportedWithRemediesThatWork`.

**Rejected.** `publish_via_partition_root`: it does not replicate the `TRUNCATE` of one partition.

# A busy table kept the copy from starting, and a rollback from finishing

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** With overlapping transactions of 200 ms, status said only `canceling statement due to lock timeout`, and raising `lock_timeout_ms` had no effect.

**Cause.** The move's triggers had a fixed timeout of 50 ms.

**Fix.** They use `lock_timeout_ms`, and the message names the table, its oldest holder and the remedy.

**Test.** `MoveStandbyIT.triggersOfABusyTableWaitForTheOperatorsLockTimeout`.

# A restored control node of a PostgreSQL cluster had no way forward

**Found by** an independent tester of the operator's tools.

**Symptom.** The only control node was restored from a file copy that lacked two epochs. Status said that a command "is stale", `cluster recover-control` said that the log has a leader, and a rollback committed a second epoch 4.

**Cause.** The installer looked only for a database that is behind. The recovery refused any log with a leader before it compared epochs.

**Fix.** A primary with a later epoch or term closes the gate `control-log`, and status names the recovery. That now runs beside a leader if a database is ahead, and begins an incarnation above the database's term.
A copy from the current epoch needs it too, if the node has been restarted more often since than it is after the restore.

If the database is unreachable after the restore, a rollback can still commit an epoch that the database already has. The installer refuses it if the phases differ, and status asks for another restore.

**Tests.** `EpochRestoreIT`, `RestoredContractIT` and `ControlRecoveryTest.continuesFromTheEpochOfAnExternalDatabaseOrRefuses`.

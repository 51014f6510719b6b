# The control log's recovery accepted a log that lacked epochs

**Found by** an independent test of [the recovery](control-log-recovery.md).

**How it showed.** The surviving control nodes missed a rollback from read-flip to dual-shape. `cluster recover-control` succeeded, and the gates `epoch-active` and `control-log` stayed closed. Rows were still served.
A review added that only the command ran the checks, so a direct request to the node skipped them.

**Cause.** The recovered leader could repeat only a seal and its decision.

**Failed attempt.** The command refused missing epochs unless they resembled a cutover. Two amendments still did, as did any two epochs on PostgreSQL, and each refusal left the cluster without a control log.

**Fix.** An epoch is self-contained, so the log takes the newest one that the surviving site holds. A PostgreSQL database stores it in the transaction that installs it; its seal follows from the epoch before.
The migration's scope is derived from the epoch's plan. The goal ends, work ids skip those that lost entries may have used, and the backfill and verification are repeated unless only cutovers were missing.
Those changes share one log entry with the forced configuration, so no crash separates them. The request names only the lost site, and the node runs every check itself.

**Still refused** is a PostgreSQL database whose last epoch is in no surviving log, and was installed by 0.2.0 or is a rollback that still waits for a transaction. It has no record of that epoch.

**Tests.** `ControlRecoveryScheduleTest.recoveredLogAdopts*`, `ControlRecoveryTest`, `NodeFailureIT` and `PostgresMoveFaultsIT`.

**Cost.** One more column of `twoshape.control`, written with each epoch.

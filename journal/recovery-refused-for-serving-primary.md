# The control log's recovery refused a primary that was serving

**Found by** an independent test of [the recovery](control-log-recovery.md).

**How it showed.** The target's control nodes died during the seal, its shards opened, and the old site was lost. The command said that the old site was primary.

**Cause.** It judged by the surviving log even if the shards had a later epoch.

**Fix.** It judges by the newest epoch. A seal and its handover follow from the epoch before them, so the recovered leader logs the same two again.

**Tests.** `ControlRecoveryScheduleTest.handoverThatOnlyTheShardsHaveIsLoggedAgain`, `ControlRecoveryTest`.

**Remains.** A log that has missed more than that cutover is refused, since no surviving control node holds those commands. That is the loss of the log's only copies.

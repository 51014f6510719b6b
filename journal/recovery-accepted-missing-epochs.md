# The control log's recovery accepted a log that lacked epochs

**Found by** an independent test of [the recovery](control-log-recovery.md).

**How it showed.** The surviving control nodes missed a rollback from read-flip to dual-shape. `cluster recover-control` succeeded, and the gates `epoch-active` and `control-log` stayed closed. Rows were still served.

**Cause.** The check allowed any two missing epochs, although the recovered leader repeats only a seal and its decision.

**Fix.** The newest epoch must match that seal or its decision in number, phase, primary site and sealed state. Otherwise the command refuses.

**Tests.** `ControlRecoveryTest.refusesALogThatLacksEpochsOutsideACutover` and `acceptsALogThatLacksASealOrItsAbort`.

**Remains.** The check compares summaries. By the code, it still accepts three cases in read-flip and site-cutover:

- Any one or two missing epochs on PostgreSQL, whose databases report only a number. `ControlRecoveryTest` has the expected failure.
- Two missing epochs that end in the logged phase, such as two amendments.
- A missing seal that the leader does not repeat, because its log has the voters at the primary site.

A complete check would compare whole epochs, and `RecoveryRequest` would tell the leader that the shards have the seal. This has not been attempted.

# The control log's recovery dropped a handover that the shards held

**Found by** an independent test of [the recovery](control-log-recovery.md).

**How it showed.** The source's control nodes missed a handover, and its store nodes restarted. The command succeeded, and logged an abort where every shard had the handover.

**Cause.** It asked the store nodes for their confirmed epoch, which a restarted node lacks, and it required no answer.

**Fix.** It needs the committed epoch from a leader of every shard.

**Test.** `ControlRecoveryTest`.

**Remains.** PostgreSQL databases are not asked. If only they know of the handover, the primary is lost, and the command succeeds where it should refuse.

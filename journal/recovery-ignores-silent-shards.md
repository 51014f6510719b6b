# The control log's recovery dropped a handover that the shards held

**Found by** an independent test of [the recovery](control-log-recovery.md).

**How it showed.** The source's control nodes missed a handover, and its store nodes restarted. The command succeeded, and logged an abort where every shard had the handover. On PostgreSQL it also ran while the other database served, and closed it.

**Cause.** It asked the store nodes for their confirmed epoch, which a restarted node lacks, and it required no answer. It asked no PostgreSQL database.

**Fix.** It needs the committed epoch from a leader of every shard, or from every database, and refuses while a database of the lost site answers.
A restarted site elects no leader until it hears from outside, so the command's request counts as that.

**Tests.** `ControlRecoveryTest`, and the end of `PostgresMoveFaultsIT`.

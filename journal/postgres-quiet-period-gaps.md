# `shape-quiet` counted time that no sample covered

**Found by.** Independent testers; `PostgresIT.twoShardsMoveRollBackAndMoveAgain` also failed by chance.

**Symptom.** Contract passed 4 s after an old-shape insert, with a quiet period of 20 s.

**Cause.** The quiet time continued across a handover, although the source got no last sample and the target's first one only set a baseline. It also continued across a reset of `pg_stat_statements`. Reading the code showed a third gap: while every sample failed, the gate kept the last quiet time.

**Fix.** The quiet time is valid only for its primary, for 3 s after its sample, and until the statistics' reset time changes. After a handover the write counters start from that database's last checkpoint, or from zero, so the write is listed too.
Merging the two sites' baselines was rejected, because it needs the former primary to answer. The cost is one quiet period after each cutover, which a change of the leader had mostly caused already.

**Test.** `QuietPeriodCutoverIT` and `StatisticsResetIT`.

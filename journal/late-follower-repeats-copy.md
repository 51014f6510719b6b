# A standby follower that missed a part of a site copy repeated it

**Found by** an independent test of the row store's transfers, in one of three runs on saturated cores. Its log fits this cause, which the simulator reproduced.

**Symptom.** A copy that [tracked writes](transfer-outlasts-log.md) finished, and another whole copy followed.

**Cause.** The standby's leader sent the staged rows to that follower before it activated them. That took as long as the copy, and so outlasted the retained log too.

**Fix.** Such a copy is activated once a majority has it. The follower then takes a Raft snapshot. If most followers miss a part, the leader must still wait for one: activating rows that only it has would lose them with its disk. `trackingCopyIsNotRepeatedIfMostFollowersMissChunks` is the expected failure.

**Test.** `CopyResumeScheduleTest.copyEndsAlthoughItsUpdatesExceedTheRetainedLog`.

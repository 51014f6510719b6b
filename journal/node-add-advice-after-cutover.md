# The status advised replacing running nodes after a cutover

**Found by** an independent test of restored disks.

**Cause.** A cutover changes the control leader. Until the standby's first reports crossed the link, the new one listed each of its shards as leaderless, with the advice for lost machines.

**Fix.** Such a shard is listed as not having reported yet. The advice needs a node that has been silent for 1.5 s.

**Test.** `StatusScheduleTest.newControlLeaderAdvisesNoReplacementOfRunningNodes`.

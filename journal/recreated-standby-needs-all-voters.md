# A recreated standby waited for all its voters

**Found by** a review of the code, as a lead, and then by about one simulator seed in 700.

**Symptom.** A standby shard was recreated while one of its three nodes had a hung disk. It elected no leader, and the next backfill waited for it.

**Cause.** Founders recovered like restarted replicas, which need an answer from every voter.

**Fix.** A permit proves that the incarnation began after the founder's process, so the founder has forgotten nothing, and is admitted at once. A node keeps its permit while it deletes its obsolete replica.
If too few nodes had asked for one, an empty replica reports the group as lost again after 5 s, and the next permit goes to the earlier founders too.

**Test.** `StandbyReplacementScheduleTest.standbyIsRecreatedWhileOneOfItsNodesIsDown`.

# A partition that was renamed twice stopped the stream

**Found by** an independent tester of partitions in a move.

**Symptom.** A job renamed a partition, an application wrote it, and the job renamed it again before the driver had followed. The stream then failed for good on the second name, so no cutover or rollback could start.

**Cause.** The driver sees only the first and the last name. It creates a placeholder for a name that only the stream has, but did so only for a dropped table.

**Fix.** It also does so for a table whose rename the standby has tried and undone. The standby then replaces its copy, and the new copy has the skipped write.

**Rejected.** A placeholder for every outdated name, as the tester proposed. If the driver had not yet tried that table's rename, the stream would skip the write, the rename would then succeed, and the standby would keep a copy without that write.

**Failed attempt.** A placeholder for each table outside the standby's subscription left the stream stopped, presumably because the replacement is subscribed at once.

**Test.** A case of `PartitionFollowerIT.standbyFollowsAJobAfterANewCopy`.

# One dead and one restarted replica of three stop their group

**Found by** the design of [restart recovery](restart-recovery.md). A restart beside an isolated leader is the same case, and [pauses a cutover](unexplained-pauses.md) until the heal.

**Why it stays.** Call the replicas dead, restarted and running. In one run the first two commit a write that the third has not received, and the second then starts on a backup from just before it. In another there is no such write, and the disk is current.
The two live nodes have the same disks and messages in both. Serving in the second run therefore loses an acknowledged write in the first, and an old disk is a fault that the store promises to survive.

| Outside evidence | Why it does not suffice |
| --- | --- |
| A mark of a clean stop, or a count of starts kept by peers | A backup has the mark too, and one from the last process has the same count |
| The position at the standby or the control leader | Both learn of a write after it is acknowledged |
| Waiting for the third replica while it is healthy | The leader must then record elsewhere that it has stopped waiting. That is a fourth member in every commit, as with five replicas |

**Ways out.** The status names both nodes. `node trust-disk` lets the operator supply the missing fact, and five replicas tolerate the two faults.

**Tests.** `AvailabilityLimitsScheduleTest.shardServesWithOneDeadAndOneRestartedReplica` and `PauseCausesScheduleTest.powerLossAndPartitionAtTheTargetKeepTheBound` are expected to fail.

**Later.** The proof assumes that all evidence is inside the backup. The [boot record](boot-record.md) is outside it, so the limit now holds only after a reboot, and the first test above passes.
Five replicas were no way out when their group had no leader, since every voter must then answer. `shardServesWithOneDeadAndOneRebootedReplica` is expected to fail.

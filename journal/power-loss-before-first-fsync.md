# A power loss before a new cluster's first fsync stopped a shard permanently

**Found by:** the review of the [bootstrap guard](bootstrap-guard.md).

**How it showed:** Two replicas of three crashed between their permit and their first fsync. Their shard never elected a leader, and the cluster had to be created again.

**Cause:** Another group had elected a leader meanwhile. From then on no permit is issued, because the two nodes look like reprovisioned hosts.

**Fix:** The bootstrap has a second phase. Each founder reports that its first entries are synced, and no replica campaigns until all have. A crash before that leaves no history, so the permits are issued again.
Any node that knows of the start, or has history, passes it on, in case the first founder stops.

**Rejected:** A permit that outlives a restart, or one from the surviving member. A survivor that was cut off cannot know that the other two committed nothing before they lost their disks.

**Tests:** The three `newClusterStarts...` tests of `InterruptedStorageScheduleTest`. The first used to require a control leader while the fsyncs were held, which is the state that the fix prevents. It now waits as long for one, and then continues.

**Cost:** A new cluster's first election waits for one more round trip, and for its slowest disk.

# A snapshot or site copy repeated without end

**Found by:** the review of the documented limits.

**How it showed:** Each attempt was cancelled once the writes made during it exceeded the retained log, which is 384 MiB with under 20% of the disk free. Updates of one row sufficed.

**Cause:** The rows have different ages, so the receiver had to replay every change since the transfer's start.

**Fix:** The attempt after such a failure *tracks writes*. The sender notes each written key. Between two ranges, it sends the current rows of those behind its cursor; the next range includes the others.
At the end it repeats that while the batches shrink. It takes the last batch together with its current state, which becomes the transfer's base. The log then has to cover that batch only.

- Every row is at all times from the import's base or later, so an ordinary transfer can complete an interrupted one while the log reaches.
- The receivers begin empty. One with a later cursor would skip rows whose keys the sender has dropped.
- A new rewrite or table ends the tracking, and so do 8 MiB of unsent keys. The attempt then depends on the log again.

**Rejected:** Delaying writes, or exceeding `log_retention_mib`: each breaks a guarantee. Sending the log entries, which a hot row makes far larger than the shard. Tracking every transfer, which would cost all of them flushes and the choice of a follower as sender.

**Tests:** `RebuildScheduleTest.transferEndsAlthoughItsUpdatesExceedTheRetainedLog`, `CopyResumeScheduleTest.copyEndsAlthoughItsUpdatesExceedTheRetainedLog` and `ShardCopiesTest.trackingCopyNeedsOnlyTheChangesAfterItsLastBase`.
A temporary build that tracked two of three transfers, in batches of three keys, passed 300 simulator seeds.

**Cost:** One failed attempt per leader first. A transfer whose rate is below that of the written rows still cannot end, under any design: the receiver falls further behind for as long as it runs.

# The control voters could not move away from slow disks

**Found by** the simulator test of a [rollback from slow disks](slow-disk-rollback-pause.md).

**How it showed.** With fsyncs of 1.1 s or more at the old site, the rollback's handover committed, but the control log then had no leader for 10 to 40 s at a time, and the command never finished.

**Cause.** The new site's candidate needs votes from the old one. Its ballot timed out before those were synced, and it ignored them afterwards. The backoff ends at 2 s, and a vote can take two fsyncs.

**Fix.** A candidate keeps counting its term's votes while it asks for the next term's pre-votes. Raft's safety does not depend on when a vote arrives.
That sufficed at 1.1 s, but not at 2 s. A voter whose fsync outlasted the election timeout now also waits one timeout before it campaigns or grants a pre-vote, so that its vote can arrive first.
That passed in the simulator, but on real processes the move still failed at 900 ms. A voter could support the next term while its vote was being synced, and now does not.

**Test.** `SlowDiskScheduleTest.firstAttemptLeavesTheSite`, with fsyncs of up to 3.5 s, and `votersFollowInOneTerm`.

**Cost.** If a candidate fails just after such a slow vote, the next election starts one timeout later.

# The rollback from slow disks could refuse writes for 16 s

**Found by** a review of the [fix](rollback-from-slow-disks.md) against the promise of 2 s. Release 0.2.0 ended every seal after 500 ms.

**Cause.** The drain timeout doubled up to five times.

**Fix.** A slow source gets one longer timeout, of 1.5 s. An attempt that still fails names the remedy.
At first only the attempt after an abort got it. An independent test then measured writes of 2.7 to 3.4 s with fsyncs of 900 ms, because the abort needs further slow commits. The running attempt is now extended instead.
With fsyncs of 600 ms, the slowest write then fell from 2.4 s to the usual 1.2 s. At 900 ms a commit can wait for two fsyncs, so attempts are still aborted before one succeeds.

**Test.** `RollbackExitTest.noSealOfARollbackFromSlowDisksLastsTwoSeconds`.

**Still open.** A source that needs over 1.5 s to commit cannot be left with the default `drain_timeout_ms`; `rollbackLeavesASiteThatNeedsOverTwoSecondsToSeal` is the expected failure.
The source refuses writes from the moment it appends the seal, and the target may open only with every earlier write, which the source streams once it has committed them. So the pause is at least one commit.
A shorter one would need the target to open on uncommitted entries, which a new source leader may replace, and a durable fence before the seal that stops such a leader. That second cutover protocol was not tried.
Such a site already takes about 2 s for each write, and the operator can accept the longer pause by raising the setting.

# Slow disks aborted every rollback that would leave them

**Found by:** an independent test of the control log.

**How it showed:** With fsyncs of 600 ms at the primary, 13 seals in 90 s were aborted, and the last message blamed another gate.

**Cause:** The source must commit the seal before it drains, and every attempt had the same 500 ms.

**Fix:** `DrainTimeouts` counts successive seals that the source had not committed after half the timeout. For a rollback, or with `--allow-saturated`, the timeout is then longer: at once if the site is saturated, and otherwise from the third. A command that ends early names its aborted attempts and the last reason.

**Tests:** `RollbackExitTest.rollbackLeavesASiteThatNeedsLongerThanTheDrainTimeoutToSeal` and `timeoutNamesTheAbortedAttempts`.

**Cost:** such an attempt can pause writes for 1.5 s. Still slower disks needed [another fix](slow-disk-rollback-pause.md). A slow target or a cut link lengthens nothing.

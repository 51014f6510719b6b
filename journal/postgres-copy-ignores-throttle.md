# migrate throttle did not slow the copy

**Found by** a review of the project's documented limits.

**Symptom.** At one row per second, the standby got 1,000 rows at once.

**Cause.** The copy is a subscription's, which has no rate setting.

**Fix.** While a table is copied, the standby has a trigger on it whose condition sleeps for each row's share of the rate. The connection's flow control then slows the primary.

**Test.** `CopyThrottleIT.throttleSlowsTheCopyAndNotTheStream`.

**Rejected.** A copy by the driver. It would pass every row through the control leader, and need its own recovery.

**Cost.** A slow copy keeps its snapshot and its WAL at the primary for longer.

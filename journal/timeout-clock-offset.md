# A clock offset ended a command's timeout early

**Found by:** an independent test of the control log.

**How it showed:** With one site's clocks 2 minutes ahead, `migrate rollback --timeout 90s` timed out within seconds.

**Cause:** The deadline was stored by one leader's wall clock, and compared with the next leader's.

**Fix:** `GoalDeadline` derives the deadline from the polls of the caller and from the time at which this node applied the goal, on the monotonic clock. The stored deadline counts only without a poll. A new leader that finds it passed takes no step, and waits 5 s for a poll.

**Tests:** `RollbackExitTest.timeoutIgnoresTheClockOffsetOfALaterLeader`.

**Rejected:** storing only the remaining time. A command whose caller is gone would then run after any outage of the control log.

**Cost:** an HTTP caller that repeats one body through a restart of the new leader gets its timeout again from that restart.

# A command succeeded with its epoch still pending

**Found by:** an independent test of the PostgreSQL move.

**How it showed:** At its timeout, a command whose last epoch no shard had installed exited with status 0, even with both sites closed.

**Cause:** `GoalRunner.stopGoal` treated a committed step as done.

**Fix:** Such a command is refused, with a message that says that the epoch is committed and names the shard that lacks it.

**Tests:** `RollbackExitTest.pendingAmendmentOrTableIsNoSuccessAndIsSuperseded`, `CommandOutcomeTest.cutoverThatIsDecidedIsReportedAsPendingAndNotAsCancelled`.

# A restored shard served a replaced plan's values for a moment

**Found by** an unrelated change that drew one more random number at each node's start. A scripted test then failed its history check with "double apply".

**Wrong guess.** It looked like an artifact of the test, because the row's values were right and only its version rose twice. The trace showed that the first read had been served at the backup's epoch.

**Cause.** A restored primary waits until it has heard any epoch from the control log, and then logs the newest one. Until that commits, it answered reads at its old epoch
if the client was at that epoch too. After an amendment or a second attempt, those were the replaced plan's values.

**Fix.** `RequestGate` defers a request while the announced epoch has raised a version floor that the shard lacks. In an ordinary amendment that delays reads by one commit.

**Test.** `RestoredPurgeScheduleTest.clientOfTheBackupsEpochReadsNoValueOfTheReplacedPlan` read both plans' values in 6 of 6 schedules before the fix.

A restore also rewinds the shard's log, so the amendment's version floor can be lower than before the restore, with the same values. That is part of what a restore loses, and is unchanged.

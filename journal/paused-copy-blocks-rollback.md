# A rollback after a pause waited for a site copy without end

**Found by** the simulator, in 2 of 600 seeds, once every seed had to roll back after its faults, half of them while paused.

**How it showed.** The standby needed a new copy after a cutover. The rollback waited at `replication-lag`.

**Cause.** A pause starts no copy, and [a later command](command-after-pause.md) suspended it only for backfill, verification and the count of lossy rows.

**Fix.** A cutover or rollback also suspends it while a shard's stream has yet to begin.

**Test.** `OperatorScheduleTest.rollbackAfterAPauseRunsTheSiteCopyThatItNeeds`.

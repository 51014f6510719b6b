# A table created at both sites blocked the purge and the rollback

**Found by** an independent test of the PostgreSQL move.

**Symptom.** Detach waited without end. A new partition needed a whole new copy before a rollback.

**Cause.** The standby took any table outside its subscription for one that was still being copied, and confirmed no further epoch.

**Fix.** Only subscribed tables count. A table that exists at both sites with equal columns, and is empty at the standby, is now copied and joins both streams.
So the gate's remedy, to run DDL at both sites, holds for `CREATE TABLE`, and one table can be copied again.

**Test.** `MoveStreamIT.planWithoutOperationsMovesInvalidRowsTruncationsAndNewPartitions`.

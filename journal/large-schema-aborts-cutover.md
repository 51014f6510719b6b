# With a large schema, every cutover was aborted

**Found by:** independent tests of the core and of the operator's tools.

**How it showed:** With 600 tables of 30 columns on 64 shards, 13 of 13 seals timed out on a busy machine, and each paused writes for about a second.

**Cause:** A seal is an epoch, and held every table. Inside the pause, each shard logged, replicated, streamed and decoded its own copy.

**Fix:** A shard's log entry holds only the tables that changed; an entry of an earlier release holds all, and merges to the same result. Control nodes omit the tables for a store node that has them. A node keeps its compiled tables while they are equal.

**Tests:** `LargeSchemaScheduleTest`. The simulator compares every merged epoch with the control log's.

**The first fix was not enough.** With 200 tables of 150 columns, 4 to 6 seals still timed out. A profile showed that 46% of the event loops' samples counted purged columns, for each replica and epoch. Equal tables now skip that.

The control log's own entries still hold the whole epoch, once per control node.

# A slow backfill step exhausted the heap

**Found by** an independent test of storage.

**Symptom.** With a slow CEL expression and 40 KB inserts, all three replicas of a shard stopped with `OutOfMemoryError`.

**Cause.** A step keeps every write made while it runs, to apply it over the rows that it loaded. Only the source rows bounded a step.

**Fix.** `RewriteStep` ends once those writes reach 4 MiB. It still moves one row, so the backfill finishes. Dropping the writes instead would let the backfill replace newer values.

**Cost.** Smaller row files while a slow translation meets heavy writes.

**Test.** `ShardStorageTest.stepEndsAfterOneRowOnceItHoldsManyConcurrentWrites`.

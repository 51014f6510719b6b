# A hung device for `rows/` stalled the migration

**Found by:** the review of the documented limits.

**How it showed:** With the log on a healthy device, the node kept answering polls. Backfill, verification and purge waited for it without end.

**Cause:** Only the log's fsync was [timed](hung-disk.md).

**Fix:** `HungDiskMonitor` syncs one byte per second, in `rows/` and `state/` by turns. After 3 s without an answer the node counts as hung, and gives its shards to prompt replicas, as a slow node does.
The probe has its own thread: in the storage pool, a backlog of checkpoints would look like a hang. If every replica's device hangs, the leaders stay.

**Tests:** `InterruptedStorageScheduleTest.migrationFinishesWhileTheRowDeviceOfOneNodeHangs` and `nodeLeadsNoShardWhileItsRowDeviceHangs`.

**Cost:** One small fsync per second and store node, also when idle.

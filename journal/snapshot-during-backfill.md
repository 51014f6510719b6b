# A snapshot during a backfill put a replica on disk three times

**Found by:** the [runs at scale](scale.md), in which a follower filled its 24 GiB disk.

**Cause:** The replica kept both generations of its rewrite until the snapshot was installed. The `disk-space` gate allows for two copies. Neither generation can go alone, since each holds the newest rows on its side of the cursor.

**Fix:** A replica in the middle of a rewrite deletes its rows when it accepts a snapshot, and none runs a rewrite step while it receives one. The manifest records the deletion.
Until a snapshot is installed, also after a restart, the replica applies nothing, sends no copy and hands leadership on. Its rows were of no use: its leader's log no longer reached them.

**Rejected:** Deleting the whole replica. Its log would be empty, so one more empty disk would stop the group. A higher estimate, which would refuse migrations that have enough space.

**Tests:** `RebuildScheduleTest.snapshotDuringABackfillKeepsAtMostTwoGenerationsOnDisk` and `replicaThatDiscardedItsRowsNeedsASnapshotAfterARestart`.

**Cost:** A later leader with a longer log must complete the snapshot, where it could have sent entries.

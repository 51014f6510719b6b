# Two open limits of snapshots and site copies

**Found by:** the review of the documented limits. No fix has been attempted for either. `RebuildScheduleTest` has an expected failure for each.

**A transfer repeats while the writes during it exceed the retained log.** Its rows have different ages, so the receiver must replay every change since its start. Updates of one row suffice to push that start out of the log.
A fix must apply changes during the transfer ([durable transfer](durable-transfer.md)). Delaying writes or exceeding `log_retention_mib` would each break another guarantee.

**A snapshot during a backfill needs a third copy of the replica.** The replica keeps both generations of its rewrite until the snapshot is installed, and the `disk-space` gate counts only those two.
Neither can go alone, since each holds the newest rows on its side of the cursor. A fix must give up the whole replica before the import, and stop its checkpoints until the snapshot is durable.

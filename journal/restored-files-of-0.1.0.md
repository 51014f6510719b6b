# Files of 0.1.0 of different ages

**Found by** the project's own tests of [disk faults](disk-faults.md).

**Symptom.** One replica was restored from a copy of a running 0.1.0 node. Its rows were older than its checkpoint, and it served them once it led.

**Cause.** Release 0.1.0 stored no checkpoint ids, so nothing binds a manifest to its rows.

**Fix.** The upgrade restarts every group, which begins a [timeline](abandoned-standby-log.md). A replica without checkpoint ids whose group has committed a timeline before the replica opened was therefore restored after the upgrade.
Its rows are replaced by a snapshot, and it [keeps its log](restored-majority-of-0.1.0.md).

**Still open** is such a copy that was put in place before the upgrade, or on all replicas at once.

| Attempt, by reasoning | Why it fails |
| --- | --- |
| Empty every replica without ids | Every replica is one at the upgrade. |
| Find evidence in the files | Rows that lack the last writes look like rows whose later writes were deleted. A wrong guess would empty all replicas alike. |
| Compare digests before a replica without ids leads | The first checkpoint of 0.2.0 gives wrong rows valid ids, and snapshots spread them. Every start would have to scan the shard before it serves. |

A migration's verification compares the replicas, and finds it.

**Tests.** `UpgradeIT` restores two nodes after the upgrade. `ShardStorageTest` has the expected failure.

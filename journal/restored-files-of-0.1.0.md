# Files of 0.1.0 of different ages

**Found by** the project's own tests of [disk faults](disk-faults.md).

**Symptom.** One replica was restored from a copy of a running 0.1.0 node. Its rows were older than its checkpoint, and it served them once it led.

**Cause.** Release 0.1.0 stored no checkpoint ids, so nothing binds a manifest to its rows.

**Fix, after the upgrade.** The upgrade restarts every group, which begins a [timeline](abandoned-standby-log.md). A replica without checkpoint ids whose group has committed a timeline before the replica opened was therefore restored after the upgrade.
Its rows are replaced by a snapshot, and it [keeps its log](restored-majority-of-0.1.0.md).

**Fix, before the upgrade.** The rows of a checkpoint of 0.1.0 are *unverified*. Later checkpoints and snapshots carry that flag, and such a follower sends no site copy.
A leader with unverified rows proposes and serves nothing. It asks the replicas to scan their rows at its position, and waits for a majority and for every other one that answers.
The replicas whose result is not the selected one discard their rows, and the others clear the flag. A replica that was absent compares its rows when it first leads.

The result is the row count and the sum of the row versions. That decides even between two replicas. One that lacks writes has a count that differs from the logged one, or else has missed as many inserts as deletes.
Its sum is then lower, because every missed write is later than every row that it has.

| Rejected | Why |
| --- | --- |
| Empty every replica without ids | Every replica is one at the upgrade. |
| A majority of equal hashes | It decides nothing while one of three replicas is down, and a snapshot can give the outdated rows a majority. A hash also needs the translators of a pending backfill. |
| Log the selected digest, and compare it on replay | After a crash the files can be ahead of that entry, so that every replica would discard its rows. |
| Check the rows against the retained log | It covers only recent writes. |
| Also compare the files of 0.2.0 | It would add a scan of all rows to the outage of every upgrade. |

**Not covered.** Rows that 0.2.0 has already checkpointed and served, and a majority of such copies if the remaining replica is down. A migration's verification finds both. `RowComparisonScheduleTest` has the expected failure for the first.

**Tests.** `UpgradeIT.outdatedRowsFromBeforeTheUpgradeAreReplacedAndNeverServed` opens files that 0.1.0 wrote. Its other test restores two nodes after the upgrade. `RowComparisonScheduleTest` adds faults.
They replace an expected failure in `ShardStorageTest`, which had no peers and so could never pass.

**Cost.** After the upgrade from 0.1.0, a shard serves only once its replicas have read their rows once.

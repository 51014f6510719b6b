# Files of different ages, failed fsyncs and unreadable sectors

## Problem

[Restart recovery](restart-recovery.md) assumes that a disk holds *some earlier state* of its node. Three faults broke that on 0.1.0, each shown on real files:

| Fault | 0.1.0 | Now |
| --- | --- | --- |
| One replica of three is restored from a copy of its running directory, with a checkpoint between `rows/` and `state/` | 0 of 1,000 rows have their acknowledged value | 1,000 |
| A site's thin ext4 volume fills during an fsync. The nodes restart, take 100 writes, and the volume is mounted again. | 0 of 100 rows | 100 |
| A sector of a run file returns EIO | The node stops after every start | The second start discards the store |

## Binding the manifest to the run lists

Only the chosen option was built. The others fell to reasoning.

| Option | Verdict |
| --- | --- |
| Put the run lists into the manifest | Every flush and compaction would write the session table too. |
| A revision counter or log position in each run list, and its minimum in the manifest | History forks when an old disk is restored, and both branches count through the same numbers. A rewrite's cursor also moves at an unchanged position. |
| One id for the whole node | Every checkpoint would touch every shard. |
| **A random id per generation and checkpoint** | Chosen. A run list keeps the last two. An unchanged generation keeps its id, so a checkpoint writes no more files than before, except the first after a start. |

A start forgets the later id, because replay and `deleteAfter` take the rows back in time.

Run files had the same fork: their checksums were salted by file number and position, and both repeat after a restore. With rows of equal size,
a point read would have accepted the other branch's value. Each section now has a random salt.

**Wrong guess:** that the log needed a new binding too. Each entry names its predecessor's term, and each checkpoint its index and term. By Raft's log matching,
any mix of segments and checkpoints replays to a prefix of some leader's log, which is an ordinary old disk. The simulator mixes those files too, and has found no violation.

## After a failed fsync

Linux marks the pages clean and keeps them. The restarted node read them, synced the file, which wrote nothing, and continued in a new segment. After a reboot the hole ended the log.

| Option | Verdict |
| --- | --- |
| Drop the cache, or read with `O_DIRECT` | It needs native calls, or a file system that supports it. |
| Leave a marker file before stopping | The disk has just refused a write. |
| **Write the last segment again at every start** | Chosen. It costs one write of up to about 16 MiB. No earlier segment can be affected, since the first failure stops the node. |

Other files need nothing: a run list names only bytes whose sync succeeded, and a small file is renamed only after its sync.
A start also syncs `state/` now. The simulator had hidden that omission by keeping all three directories in one, where the log's sync covered the manifests.

## Unreadable sectors

A failed read is repeated sector by sector, and the file then appears to end at the first sector that fails again. The existing handling of short files does the rest.
Only reads count: a failed `open`, such as at the descriptor limit, still stops the node and discards nothing. A damaged segment is truncated and a damaged run file is deleted, so that recycling does not keep the sector.

## Which replicas a verification covers

The restored copy also passed every gate at a standby, because the verdict outlived the disk that it described.

| Option | Verdict |
| --- | --- |
| Rely on the checkpoint ids | They do not cover files of 0.1.0, or a backfill that the replica repeats. |
| Drop the verdict at any restart | One restart would verify the whole cluster again. |
| Store each verified process's id in the result, and poll | Constant traffic for the days of a migration |
| **Each replica remembers, in memory only, that its digest was compared** | Chosen. The others send a notice twice a second, and only their shards verify again. |

A node that restarts more often than a shard verifies keeps the gate closed until it is stopped. A replica that answered without a digest counts as unverified at once:
its own notice would leave the gate open for half a second.

## Can the simulator find them?

| Guard removed | First failing seed |
| --- | --- |
| Checkpoint ids | 14 |
| Writing the last segment again | 8 |

With faults drawn independently per file and per node, the first seeds were 209 and 113. Most random mixes lack a run file, which 0.1.0 noticed too, and one replica that keeps its writes
repairs the others. So two faults are now correlated as the real ones are: a copy in directory order, and an fsync that stores nothing at a whole site.

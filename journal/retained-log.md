# One retained log for followers and the standby

## Problem

At 15,000 writes/s per node, release 0.1.0 kept 68 s of unconfirmed changes in memory and 56 s of Raft log. A longer outage, or a restart of the next leader, copied whole shards again.
An hour is 27 GB. Keeping that many segments would replay all of them at start-up, and index them in over 1.3 GB of heap.

## Options

Only the chosen ones were built. The figures for the others are computed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where old entries live | Copied to per-group files when their segment is due, and only if a reader needs them | Kept segments with an index each. They cannot be recycled, so the log would prewrite as many zeros as the copy writes. Each of 16 readers would read all 16 groups' bytes, and one lagging group would hold every group's purged columns |
| What start-up reads | File names, which hold the index range and the term | A footer per file: 1,700 reads. A catalog file: one more thing to keep consistent |
| Index by stream position | Marks in the shard's checkpoint, 1/64 of the backlog apart: under 800 for an hour | Positions in the log's own index, so that Raft would have to decode commands |
| What followers keep | What the leader's heartbeat names | Only the position in each command: an idle shard would keep its last entries, and block an erasure |
| A rebuilt replica | Fetches backward from its snapshot, from any peer | Entries inside the snapshot, which delays its vote. Reading from a peer on demand, which fails once all three have been rebuilt |
| At the budget | The largest archive of an absent reader loses its oldest file, and then that of the [latest active one](durable-transfer.md#convergence) | The oldest file of the node, which soon costs every shard a copy |
| Compression | None | LZ4 would lengthen the covered time, but hide old values from the tests that search files for them |

One event loop owns a log with its archives and budget. Several loops would each need their own directory and a share of the budget.

## Results

The log alone, on a memory file system of a shared machine: 16 groups with 940 entries/s of 476 bytes each, in simulated time. For the hour, archive files were emptied as they appeared, since start-up opens none.

| Retained | Files | Start-up, three alternating runs | Heap |
| --- | --- | --- | --- |
| 0.1.0 | 25 | 1,441, 1,347, 1,084 ms | 52.2 MB |
| No backlog | 25 | 1,487, 1,266, 1,289 ms | 52.2 MB |
| 10 minutes | 292 | 1,442, 1,300, 1,275 ms | 52.4 MB |
| An hour | 1,714 | 1,522, 1,355, 1,102 ms | 52.6 MB |

| Work | CPU per entry |
| --- | --- |
| Writing, 0.1.0 | 782, 758, 744 ns |
| Writing, no backlog | 775, 757, 978 ns |
| Writing and archiving | 3,700 to 3,900 ns, or 6% of a core. The copy runs off the event loop |
| Reading back | 684 ns, one run |

`testing/benchmarks/run Outage` runs the whole hour through three nodes' Raft and log, with default settings, in simulated time. Its entries hold ten writes each, so the segments' index is a tenth of the above.
Start-up is the median CPU time of eight alternating pairs, on a busy machine.

| Outage, at 911a70d | Retained per node | Transfers | Catch-up at one thread's share | Start-up without and with the backlog | Heap |
| --- | --- | --- | --- | --- | --- |
| Link, with a node restarted inside it | 25.8 of 34.8 GB | 0 | 239 s | 150 and 143 ms | 3.2 and 3.5 MB |
| One node | 25.8 of 34.8 GB | 0 | 430 s | 143 and 106 ms | 3.2 and 3.5 MB |

On real processes of that machine, the link was cut for 10 minutes under 500 writes/s of 4 KB rows on 16 shards. One primary node was killed meanwhile, and another wiped.
No shard was copied again, and the standby caught up in 25 s. No request failed, and 417,000 operations showed no violation. Write p99 was 287 ms during the catch-up, against 103 ms before the migration.
That run predates [pacing](catch-up-pacing.md).

## What went wrong

- A standby that catches up is overloaded as a rule, and drops what is in flight. The sender repeated its whole window in every round trip: 15,004 changes in 3 s for a backlog of 400. Halving the window at each drop made that 3,020.
- In a first run on real processes, lag grew for 45 s after the link had healed, while a rebuilt node was fetching. Such a node took its shards back before it had their changes. It now waits.
- A new check for purged values in the simulator's log files found a fault of 0.1.0. A replica that skipped the purge by a snapshot, from a state without the column, never erased its log. Erasure now compares the count of purged columns.
- 8 of 100,000 seeds kept purged values, all for one reason. An unreadable sector or a restored older file removed the erasure record from the log, while the checkpoints were already past the purge.
  A node now repeats the erasure at its first epoch after every start, if any column was ever purged. A stored "erased" marker was rejected, since it can be newer than the log in the same way.
- Found by reading: a relocation concurrent with an erasure request could copy purged values to an unexpired segment. The request now cancels it.

## Limits

- After the first purge, each restart costs a checkpoint per shard and a paced overwrite of the log. If a reader lags then, status reports a waiting erasure even if no purged value is left.
- Archiving expects the last 384 MiB of log in the page cache. Otherwise each group reads them from disk.

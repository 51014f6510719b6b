# One write-ahead log per node

## Problem

Measurements from before the project began put fdatasync at 0.26 ms with one prewritten file and 10.7 ms with 192. So all groups
share one log. The price is that a segment can be removed only when every group is done with it.

## Design

- Only entries that are still to be synced, sent or applied stay on the heap. A lagging follower is served from disk through
  an index of primitive arrays. Keeping entries in memory only would be simpler, but 64 MiB is under 3 s of full load, so every
  restart would need a snapshot of every shard.
- Each group checkpoints once in 12 to 24 segments. The period depends on the group id, so memtable flushes do not coincide.
- A group that cannot checkpoint, such as one with uncommitted entries and no quorum, has its entries copied to the end of the log.
- A replica that awaits a snapshot used to store entries without limit, and so pinned every group's segments. It now checkpoints its last state and
  stops storing after `backlogBytesMax`, which is little enough to be copied. Dropping its oldest entries instead would lose acknowledged ones at a restart.
  It still stores for a leader that has not committed the snapshot's index, which may need its acknowledgement first.
- Replay stops at the first invalid record, wherever it is. The result is an old disk, which [restart recovery](restart-recovery.md)
  already handles. Repairing single records would fetch less data but needs a second protocol. Replaying a full log (about 400 MB, in the page cache) took 1.1 to 1.3 s.
- Spare files are prewritten only once a node has written 1 MiB, so start-up and idle nodes pay nothing.

## Measurements

Three processes on loopback, 64 groups, 60,000 writes/s of 350 bytes and 250,000 ReadIndex calls/s, open loop, uniform over groups, generated
on each node's event loop, with a state machine that does nothing. Figures are one node's, as the range of three alternating
runs, on a shared 32-core virtual machine with a load average of 20 to 30. The generator's timer is a large part of the CPU figure.

| Least interval between frames to a peer | Frames/s | Cores | Read p50 | Write p50 |
| --- | --- | --- | --- | --- |
| None: one frame per loop turn | 28,800-39,000 | 1.21-1.34 | 0.18-0.26 ms | 0.8-1.1 ms |
| **250 µs** | 7,400-7,800 | 1.00-1.21 | 0.50-0.61 ms | 1.1-1.5 ms |
| 500 µs | 4,000 | 1.02-1.12 | 0.76-0.83 ms | 1.4-1.5 ms |

**Wrong guess:** that one ReadIndex round in flight per peer would batch enough. On loopback a round trip is shorter than the gap between
requests, so nearly every loop turn sent a frame to every peer. 500 µs saved no more CPU than 250 µs did.

With frames at 250 µs, and a slower generator timer:

| Log | fsyncs/s | Mean fsync | Cores | Write p50 | Write p99 |
| --- | --- | --- | --- | --- | --- |
| Prewritten, synced back to back | 1,370-1,560 | 0.35-0.39 ms | 0.88-1.01 | 1.6-1.8 ms | 4.8-7.1 ms |
| **Prewritten, at most one fsync per ms** | 990 | 0.38-0.44 ms | 0.90-0.93 | 1.6-1.8 ms | 3.9-5.2 ms |
| Appended, at most one fsync per ms | 710-940 | 0.66-0.96 ms | 0.85-0.95 | 2.1-2.9 ms | 6.5-7.9 ms |

Prewriting halves the fsync. Pacing fsync was expected to save CPU, and that gain is within the noise. It stays because it removes a third of the
fsyncs at no cost in latency. Neither kind of pacing delays a lightly loaded node.

## Bugs found by fault tests

| Found by | Cause | Fix |
| --- | --- | --- |
| Raft simulation, 2 of 10,000 seeds | A torn relocation left a group's first entries in a newer segment than its later ones. Truncation looks only at the first, and removed a live segment. | A marker record makes a relocation atomic at replay. |
| Raft simulation, 5 of 10,000 seeds | An entry relocated while its first write was unsynced got no durability callback, so an idle replica stayed in recovery. | Every entry write registers the callback. |
| System simulator, and the first real cluster | Truncation ran on a node that had written no segment. The Raft tests had always opened a group first. | An empty log is a valid state. |

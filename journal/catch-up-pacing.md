# Pacing the catch-up after an outage

## Problem

A local run with a site partition and 35 KB rows violated P5: a write took 4.6 s while the standby caught up and a cutover waited for it. The machine's load was 130.

The run was repeated with 16 shards on three nodes per site, 500 writes/s of 35 KB, a 30 s cut, and a cutover requested as the link healed. All nodes share one disk.
An emulated disk is a queue with a bandwidth and an fsync latency, patched into `FileDisk` for these runs only.

| Unpaced, at 6ae7e7c; one run each | Slowest write: in the outage | In the catch-up |
| --- | --- | --- |
| Quiet cores, real disk | 44 ms | 42 ms |
| Quiet cores, emulated 400 MB/s | 85 ms; p50 8 | 104 ms; p50 32 |
| Machine load 115, real disk | 860 ms; p50 19 | **2,490 ms, violating P5**; p50 203 |

In the last run the primary had no election, and the slow writes came long before the seal. Two causes add up:

- At the heal, every shard sends its full window of 4 MiB, and three replicas sync each byte: 192 MiB at once. On a shared disk, the primary's fsync waits behind that. The last table isolates it: writes took over 1 s, and reads under 70 ms.
- An overloaded machine alone breaks the bound. At loads of 60 to 115, writes took 10 to 23 s before any fault, while the code was still cold. No pacing changes that.

## Options

Only the chosen ones were built, except where a commit is named.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What guarantees convergence | Each reader gets 1.25 times its shard's write rate | A fixed minimum, which some write rate exceeds. No limit once the log is half full: an hour's outage is past that |
| What uses spare capacity | 40 MB/s per thread of the node's background share | A second controller on the same latency signal |
| What is limited | Sending | Reading from the log: the first window is already in memory |
| How readers divide the shared rate | In turns | A plain token bucket (81e9ea2). The first shard took all, and the lag stayed at 29-30 s for 21 of 24 s |
| When there is no limit | In a seal, under 1 s of lag, and for a follower that the quorum needs | Always a limit, which would lengthen failovers |
| Snapshots | Not paced by latency | At the minimum share, a rebuild would leave a shard on two replicas for much longer |

## Results

Quiet cores and an emulated disk. Writes from the heal until the cutover:

| Load; disk | Pacing | p50 | p99 | Slowest | Time |
| --- | --- | --- | --- | --- | --- |
| 500 writes/s; 400 MB/s; one run | Off | 32 ms | 80 ms | 104 ms | 20 s |
| | On, at 81e9ea2 | 14 ms | 36 ms | 47 ms | 27 s |
| 80 writes/s; 80 MB/s; two runs, side by side | Off | 159, 184 ms | 1,122, 930 ms | 1,221, 1,044 ms | 9, 10 s |
| | On | 110, 136 ms | 393, 305 ms | 469, 344 ms | 12, 10 s |

The slower disk gives each node 13 MB/s, which even the minimum share of 4 MB/s per sender saturates.
One paced run on the real disk at a load of 130 passed, narrowly: the slowest write took 1,974 ms in the catch-up and 2,408 ms in the outage, with a p50 of 216 and 190 ms.

## The archiver

It synced every 512 KiB, so at 100 ms per fsync it could copy 5 MB/s, under the 7.2 MB/s of 15,000 writes/s. Segments, their index and the start-up time would then grow without bound.
It now syncs after 512 KiB per overdue segment. `ArchiverTest` shows both behaviours; no run on real processes was examined for it.

## Wrong guesses

- That memtable flushes, which also sync in small steps, fell behind until the primary refused writes. Halving the memory did not reproduce it.
- A disk of 250 MB/s was saturated without any outage, so its run showed nothing.
- A pair of runs was meant to move to three cores during the outage, but moved 10 s after it. Only the paced one was still catching up, so they cannot be compared.

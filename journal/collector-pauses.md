# Stalls from the collector and the session table

## A full session table

Each HTTP idempotency key is a session, so a shard soon holds 65,000. A checkpoint sorted them by last use, built a `TreeMap` for each and encoded it, all on the event loop.

| Option | Verdict |
| --- | --- |
| Primitive arrays, encoded at each checkpoint | About 3 ms by estimate. Not built |
| A copy of such arrays, encoded on another thread | Snapshots and site copies would have to become asynchronous too. Not built |
| Every session encoded | A write would decode and encode all of its session's outstanding answers. Not built |
| The 1,024 most recently used as objects, and the others encoded in one array (chosen) | A Java client's write takes the same path as before, and the format is unchanged |

Median CPU time on 16 full tables, on a shared machine; one run before and two after:

| | Checkpoint | Eviction of a tenth |
| --- | --- | --- |
| 91fcf68 | 28.3 ms (14 ms on a quiet machine) | 17.5 ms |
| Now | 1.5, 1.6 ms | 2.0, 2.3 ms |

Installing a snapshot still decodes every session on the loop.

## Allocation

At the full load before a migration, the store allocated 1,190 to 1,320 MB/s, and the generator 570 to 650. The largest sources in a node were copies of finished buffers (19%), of decoded bytes (13%) and of memtable entries (7%).
Reply batches are now reused, a memtable scan reads its slabs in place, and short strings, short lists and quorums of three need no temporary array. These were not timed one by one.
The gain is small: at 2803bd4e the store allocated 1,080 and 1,120 MB/s, against 1,080 and 1,320 for 91fcf68, and the generator 510 and 520, against 560 and 640. More frequent Raft frames probably take back a part.

Less allocation makes pauses rarer, not shorter. Of a young pause of 9 to 12 ms, copying takes 2.4 to 5, and the other logged phases about 3. The rest is probably waiting for threads on a busy machine.

### Copies

A second attempt used async-profiler on all six store nodes of a smaller cluster: 83,000 requests/s, 400 clients, both sites streaming, on 14 cores of a busy machine. One run each, of 6ae7e7c and of 4fed138.
The store's allocation fell from 5.6 to 4.1 KB per request, and the generator's from 1.72 to 1.64. Batches are smaller than at the full load, where the store began at 3.6.

| Change | Share of the store's allocation that it removed |
| --- | --- |
| A replica decodes changes and records as slices of the log entry | 15% |
| The stream compresses and decompresses in one buffer per thread | 9% |
| A point read fetches and joins entries in reused buffers | 6 to 7% |
| Table and shape names are interned; one closure less per frame | 2% |
| A memtable sorts and compares its keys without an object for each | 2% |

Those shares come from several profiles, and add up to more than the measured 27%. What remains: each replica's copy of a log entry (11%), a read's record (10%) and row (7%), Raft messages (10%),
and dozens of small objects of about 1% or less. Less allocation did not measurably shorten a young pause in these runs.

## Why a pause is longer than its copying

- **Wrong guess: time to safepoint.** Its median was 0.03 to 0.08 ms, and its maximum under 1 ms except in one overloaded run.
- **Wrong guess: too many collector threads.** One thread doubled the pause; see below.
- **Wrong guess: the session table dirties cards.** Storing a session's site as a boolean left about 5,000 dirty cards per pause, as before.
- A young pause has about 2.5 ms of fixed phases, and copies 10 to 50 MB. By the class histogram, that is probably memtable hash tables and indexes; applied entries leave the entry cache within a tick.
  In most of a primary's long pauses, the workers spent 10 to 30 ms in total waiting for each other.
- **At the full load, most long pauses were remarks:** 23 of the 37 over 10 ms, in 110 s. Without class unloading, a remark's median fell from 9.2 to 1.7 ms, and its maximum from 21 to 7. One run each.
  The cost is that only a full collection frees discarded compiled code. A node used 20 MB of its 242 MB code cache after a backfill and a site copy; a long run has not been measured.

The three primary nodes of one run, with five or six young pauses each:

| Options | Copied, MB | Median pause | Longest |
| --- | --- | --- | --- |
| `MaxTenuringThreshold=2` (kept) | 22 to 42 | 6.4 ms | 12.0 ms |
| `MaxTenuringThreshold=0` | 5 to 23 | 4.2 | 6.4 |
| The same, and `ParallelGCThreads=1` | 9 to 20 | 9.4 | 20.3 |

At the full load, a threshold of 0 with marking from 45% gave a median of 5.6 ms against 6.4, but a maximum of 31 against 22 and more marking cycles, so it was not kept.

## Collectors

With both sites streaming, the same collector in the nodes and the generator. **The host took 9 to 45% of the CPU time in every one of these runs, and all were overloaded for a while, so they do not rank the collectors' latency.**

| Collector | Mean safepoint | Store cores in the last 6 s at the full load | Write p50 then |
| --- | --- | --- | --- |
| G1; the parallel collector in the generator | 12 to 20 ms | 12.2 | 15 ms |
| ZGC | 2 ms | 13.0 | 17 ms |
| Generational Shenandoah | 0.5 ms | 13.5 | 1,737 ms, still overloaded |

The comparison was repeated at the full load on a quiet 32-core machine. The primary was remote, and the link's round trip is subtracted. Two runs of G1, and one of each other:

| Collector | Write p50 / p99 / maximum, ms | Store cores | Write p99 in backfill, ms |
| --- | --- | --- | --- |
| G1; the parallel collector in the generator | 6.5 / 19 / 40 and 8.1 / 26 / 60 | 14.1, 14.4 | 114, 463 |
| ZGC | 9.7 / 27 / 56 | 15.1 | 1,827 |
| Shenandoah, with one concurrent thread | 10.1 / 47 / 169 | 15.0 | 3,817 |
| Generational Shenandoah | 8.3 / 30 / 54 | 15.1 | 856 |

G1 stays, because a shortage of CPU costs far more than its pauses. **Pauses do not set the p99 by themselves:** with a median safepoint of 1.2 ms against 5.4, generational Shenandoah had a higher one.
The nodes' loops, I/O threads and log threads together waited in run queues for 8 seconds per second, while 22% of the machine was idle.

## Removed

- **The collection before a cutover** (`EarlyCollector`). It moved a pause into the preflight, where clients notice it just as much.
- `AllocatePrefetchDistance` and `G1ReservePercent`, which no run had shown to help, and the generator's trap limits, which [had no effect](load-generator.md).

One run without `MaxTenuringThreshold=2`, compact headers and the trap limits copied for 4.8 ms per pause against 2.4, and allocated 1,580 MB/s against 1,210. Without the inlining limits, the compilers took 1.3 and 8.4 cores
after expand, against 0.3 and 0.8. Those flags stay.

`MetaspaceSize` stays too: with the default, each of 12 nodes had one more collection and marking cycle in its first minute. `PerfDisableSharedMem` is gone. Six small JVMs made 5,454 collections each beside a busy disk, and the longest took
8 to 19 ms with it and 9 to 19 without.

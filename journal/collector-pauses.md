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

## Collectors

With both sites streaming, the same collector in the nodes and the generator. **The host took 9 to 45% of the CPU time in every one of these runs, and all were overloaded for a while, so they do not rank the collectors' latency.**

| Collector | Mean safepoint | Store cores in the last 6 s at the full load | Write p50 then |
| --- | --- | --- | --- |
| G1; the parallel collector in the generator | 12 to 20 ms | 12.2 | 15 ms |
| ZGC | 2 ms | 13.0 | 17 ms |
| Generational Shenandoah | 0.5 ms | 13.5 | 1,737 ms, still overloaded |

G1 stays, because a shortage of CPU costs far more than its pauses, and nothing here shows a gain. ZGC deserves a run on a quiet host.

## Removed

- **The collection before a cutover** (`EarlyCollector`). It moved a pause into the preflight, where clients notice it just as much.
- `AllocatePrefetchDistance` and `G1ReservePercent`, which no run had shown to help, and the generator's trap limits, which [had no effect](load-generator.md).

One run without `MaxTenuringThreshold=2`, compact headers and the trap limits copied for 4.8 ms per pause against 2.4, and allocated 1,580 MB/s against 1,210. Without the inlining limits, the compilers took 1.3 and 8.4 cores
after expand, against 0.3 and 0.8. Those flags stay. So do `PerfDisableSharedMem` and `MetaspaceSize`, although neither was timed alone: each removes a known cause of pauses.

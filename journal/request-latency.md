# Waits on the request path

## Problem

At the 17,000 requests/s of `postgres-match`, a read took 2.2 to 2.7 ms at the median and a write 3.0 to 3.8, against targets of 0.5 and 1.5.
The floor is four loopback hops of about 70 µs for a read, and an fsync of 0.3 to 0.5 ms more for a write. Four timers, all tuned at the full load, made up the difference.

## Method

A temporary build read each interval from a file, and one run changed them every 2.4 s. So all variants share their processes, compiled code and host.
The machine was an otherwise idle 32-core virtual machine, whose host took between 0 and 45% of the CPU time from run to run. The next two sections use runs in which it took about 5% or less, unless noted.

## Light load

300,000 rows on 12 cores. One 2 s sample each, each on top of the previous:

| Change | Write p50 | Read p50 | Store cores |
| --- | --- | --- | --- |
| Before | 2.98 ms | 2.16 ms | 1.7 |
| The generator's loop polls without delay | 2.70 | 1.93 | 1.8 |
| The nodes' loops too | 1.81 | 0.90 | 2.5 |
| The generator wakes for each arrival, not every 200 µs | 1.65 | 0.77 | 2.5 |
| No minimum of 250 µs between Raft frames | 1.40 | 0.42 | 2.7 |
| No minimum of 1 ms between fsyncs | 1.09 | 0.43 | 2.9 |

The price is 1.2 cores, on a machine that has them idle.

**The wrong guess was that CPU use measures load.** An unpaced loop spends most of its time on wake-ups and small frames, so it is 70% busy at 5,700 requests/s. It therefore paced itself as if it carried ten times as many.

| Signal for pacing | Result |
| --- | --- |
| The thread's CPU use | The first line above |
| Ready sockets per second | Raft frames count too, so a node without I/O threads still paced itself: 2.05 and 0.82 ms, on a busier host |
| Client requests per second, from 8,000 to 18,000 (chosen) | 1.26 and 0.48 ms |

The fsync interval is now 250 ns per byte of the last batch, up to 1 ms. Raft frames keep only the limit of two per round trip, which costs nothing here (0.42 against 0.43 ms without it).

Built, and dropped:

- **A ReadIndex round to one follower only,** and to the other with its next frame: 0.45 ms and 2.8 cores, against 0.43 and 2.9. It would also need a timer for a silent follower.
- **Several rounds in flight per peer:** 0.42 ms and 3.0 cores.

Thread hand-offs were not the cause. In this scenario a node gets three processors, and so has no I/O threads.

## Full load

`dovetail-local` with 2 million rows, before the migration. Three alternating 2 s samples of each:

| Protocol loop's poll; least frame interval; I/O and generator poll | Write p50 | Read p50 | Write p99 | Store cores | Generator cores |
| --- | --- | --- | --- | --- | --- |
| 600; 250; 600 µs (before) | 4.7-4.9 ms | 3.5-3.6 ms | 8.8-8.9 ms | 9.3-9.6 | 6.4-6.6 |
| **250; 0; 600 (chosen)** | 3.6-3.8 | 2.6 | 6.3-9.5 | 9.9-10.5 | 6.4-6.8 |
| 0; 500; 600 | 3.6-3.7 | 2.5-2.6 | 7.5-9.3 | 10.6-11.1 | 6.4-6.7 |
| 0; 0; 600 | 3.1-3.2 | 2.1-2.2 | 6.6-7.3 | 11.2-11.5 | 6.5-6.8 |
| 0; 0; 300 | 2.5-2.6 | 1.4-1.5 | 6.2-9.2 | 12.4-12.7 | 7.5-7.8 |

The chosen line buys 1.1 ms for 0.7 cores. The next 0.5 ms would cost 1.1 cores, which a migration needs. The `mincore` call before each mapped read costs about 0.3 cores and 0.1 to 0.2 ms.

No effect was visible from a receive buffer of at least 2 KiB, or from waking a paced I/O thread for replies. Both ran only on a busy host, where a small gain would not show.

## Against 91fcf68

Whole runs at 2803bd4e, in turn with 91fcf68. The host's share differed, so they are weaker evidence than the tables above.

| Load | Build; host's share | Write p50 | Read p50 | Store cores |
| --- | --- | --- | --- | --- |
| Light, before the migration | 91fcf68; 1% | 2.33 ms | 1.54 ms | 1.5 |
| | Now; 9% | 2.46 | 1.04 | 2.5 |
| Light, after the cutovers, in the same runs | 91fcf68 | 2.83 | 1.98 | 1.9 |
| | Now | 0.95 | 0.40 | 3.1 |
| Full, before the migration | 91fcf68; 10%, 5% | 9.2, 7.4 | 5.7, 4.7 | 10.8, 10.6 |
| | Now; 6%, 5% | 6.3, 7.4 | 4.0, 4.6 | 11.7, 11.8 |

So the light load's targets are not met in the worst run. A busy host probably delays each wake-up, of which there are now more.

## CPU per request: not lowered

A request costs the store about 36 µs, and the generator 28. About 15 of each are the kernel's `send` and `recv`, because 400 clients almost never put two requests into one packet.
The protocol loops take 12 µs over all three replicas, Netty and decoding 5, and the log 3. No Java method has more than 2% of a node's samples.
A C echo server [needs 9 to 14 µs](transport-threading.md) for the sockets alone. The target of 10 cores with both sites streaming is missed: runs took 13 to 14.

A later profile included the kernel: six store nodes at 83,000 requests/s with both sites streaming, on a busy machine. Percent of the store's samples, in one run each:

| Part | 6ae7e7c | 4fed138 | Change |
| --- | --- | --- | --- |
| `send`, `recv` and `epoll` | 27.8 | 26.1 | |
| `fdatasync` and `pwrite` | 5.1 | 6.2 | |
| `futex` | 4.9 | 4.8 | |
| Page residency check | 2.6 | 0.5 | A bitmap of the pages read since the kernel's last reclaim |
| Copies in decoding | 1.7 | 0.5 | Slices |
| Interface dispatch | 2.0 | 1.8 | Generated codecs hold their components' codecs as constants |
| Sorting memtables | 1.3 | 0.8 | Primitive sort keys |
| Finding a request's replica | 0.5 | 0.0 | An array |

These add up to 4.5%. At the full load on a quiet machine, one run took 14.0 cores, against 14.1 and 14.4 before, so the target is still missed. Sockets at the echo server's 9 to 14 µs are 2.8 to 4.3 cores,
and the log about 1. The rest is flat: no Java method has 4% of a protocol loop's samples.

The bitmap gains nothing on a machine that reclaims page cache all the time. For up to 50 ms after reclaim begins, a loop can fault on an evicted page. A get whose row was not in memory no longer repeats its ReadIndex round; that was not timed.

## Several loops per node: not built

It would separate a hot shard from its neighbours, and save no CPU. It needs:

- a partition of the groups over loops, each with its own `Outbox` and connections to peers, and the same partition on every node, or a hand-off per frame;
- a log per loop, which multiplies the fsyncs, or one log thread that merges the loops' batches;
- I/O threads that route by shard, with a reply queue per pair of threads;
- messages in place of calls to the node-wide state: `ControlLink`, `HeldRequests`, `TrafficMeter`, the memory budgets and the step scheduler;
- a simulator that interleaves several loops of one process.

Several nodes per machine already give the isolation, for one JVM each. [Hot shards](hot-shards.md) describes what was built instead.

# Transport threading

## Problem

400 clients send 310,000 requests/s over 1,200 connections, about one request per connection every 4 ms. Requests
therefore rarely share a system call, and each hand-off between threads would add a wake-up to every request.

## Options

1. I/O threads that hand messages to a protocol thread. This spreads a node's socket work over cores, for two
   hand-offs per request. Built later, for client sockets: see below.
2. Sockets on the protocol thread, with a flush after each message.
3. Sockets on the protocol thread, with one flush per connection at the end of each loop iteration. Chosen first, and still used
   between nodes and on small machines.

## Measurements

The real router and transport against three loops that answer at once, over loopback in one JVM: six client loops,
300-byte rows, 19% writes, open loop, 3 s after 7 s of warm-up. The 32-core virtual machine was shared, with a load
average of 12 to 27. CPU is thread time per operation, kernel included. Ranges cover two to six runs; other rows
are single runs.

| Clients | Offered ops/s | Flush | Achieved | Client CPU | Server CPU |
| --- | --- | --- | --- | --- | --- |
| 6 | 310,000 | per message | all | 12.3 µs | 9.5 µs |
| 6 | 310,000 | per iteration | all | 7.1-7.8 µs | 4.1-4.4 µs |
| 400 | 310,000 | per message | 285,000 | 20.0 µs | 10.7 µs |
| 400 | 310,000 | per iteration | all | 16.4-18.7 µs | 8.9-9.5 µs |
| 400 | 150,000 | per iteration | all | 29.2-31.5 µs | 17.4-19.4 µs |

Batching halves the server's cost where messages share a connection, as they do between nodes. With 400 clients the
loops are nearly saturated at both rates: they batch only as they fall behind, so the cost per operation drops as the
load rises, and the median latency grows from 0.5-3.6 ms to 5-15 ms. Socket work alone thus fills three server loops
at the full load. One loop per node means that this load needs more nodes per site, or option 1 for client sockets.

## What did not help

- Netty's pooled allocator instead of the adaptive default: 18.5 against 18.4 µs.
- A profile put a third of the Java samples in the lookup of per-shard state (25,600 objects, so cache misses).
  Replacing the hash map with an array changed nothing measurable: 29.4-31.3 µs before and 29.2-31.5 µs after, in three
  alternating runs. The profile did not include kernel time.

## I/O threads and poll pacing

With the whole store behind them, nine loops per site were saturated at the full load. To find the floor, a C program with epoll and no other
work echoed 400 bytes for 60, over 1,200 loopback connections at 103,000 requests/s. CPU µs per request:

| Polling | Server, quiet machine | Client, quiet | Server, busy machine | Client, busy |
| --- | --- | --- | --- | --- |
| Blocked on the sockets | 15-20 | 21-23 | 17 | 23 |
| Every 0.2 ms | | | 15 | 16 |
| Every 0.5 or 0.6 ms | 9-14 | 9-15 | 14 | 15 |
| Every 1 ms | | | 14 | 15 |

So sockets alone take 6 to 9 of the 32 cores, and wake-ups add half as much again. A third of the connections, or edge-triggered
epoll, saved under 10%.

The product at the full load, on a quiet 32-core machine. Each line is one run, so only large differences count. The first four are from one
sitting at 7fa73ec, in dual-shape and on RocksDB. The others are from one at b6c50c5, before the migration.

| Nodes per site; I/O threads each | Poll, flush, sync intervals, ms | Store cores | Write p50 | Write p99 per second |
| --- | --- | --- | --- | --- |
| 9; 0 | 0.3, 0.25, 1 | 13.2, a loop saturated | 46 ms | generator saturated |
| 12; 0 | 0.7, 0.7, 2 | 16.5, a loop saturated | 19 ms | generator saturated |
| 9; 1 | 1, 1, 2 | 15.7 | 12 ms | generator saturated |
| 6; 2 | 0.3, 0.25, 1 | 15.9 | 10 ms | 29-469 ms |
| 9; 1 | 0.3, 0.25, 1 | 14.6 | 7 ms | 38-136 ms (first run on the machine) |
| 9; 1 | 0.6, 0.6, 2 | 12.5 | 7 ms | 17-72 ms |
| 6; 2 | 0.6, 0.6, 2 | 10.7 | 6 ms | 11-13 ms |

I/O threads cost about 2.5 cores, but no single thread is saturated, and a site needs fewer JVMs, logs and connections. The poll interval
now follows each loop's CPU use, so light loads pay no delay. The longer flush and sync intervals saved a further 0.7 cores, and were not kept, because they
would slow a single client.

Not kept:

- **io_uring** through Netty, with a buffer ring: 3.34 against 3.35 cores for the nodes of a third of the cluster, both saturated. The cost is in TCP, not in system calls.
- **Unix-domain sockets** between processes of one machine: 9 against 14 µs in the C program. Only a one-machine benchmark would gain, so it was not built.
- **A 0.3 ms scheduler slice** for the loops, set from outside with `sched_setattr`: less run-queue wait, and no difference in pause or p99 beyond the noise.
- **Other congestion controls** in the C program, with 2,400 connections: 14-16 µs per request at the server with BBR, CUBIC and Reno alike.
- **Sending plaintext frames past Netty's pipeline** might save a tenth of the I/O threads' time. Plaintext is allowed only on loopback, so it was not built.
- **Shorter poll intervals**, switched every 3 s inside one run at the full load. Write p50 fell from 5-6 to 4 ms, and no second's read p99 fell below 6 ms:

| Longest poll interval | Cores of the nodes' loops and I/O threads | Generator cores |
| --- | --- | --- |
| 600 µs (kept) | 9.9 | 7.9 |
| 300 µs | 11.7 | 9.0 |
| 150 µs | 12.2 | 9.1 |
| 75 µs | 12.6 | 9.3 |

## Link emulation

A proxy process would double the system calls, so nodes delay their own output, and a remote client's input, in one
queue with one timer. With a 30 ms round trip configured, 3,000 requests took 30.2 ms at least and 30.6 ms at the
median, the real loopback round trip included. Entries record when they were queued rather than when they are due,
so restoring a slow link releases its backlog at once and in order.

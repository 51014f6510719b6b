# Hot shards, and more than one core per node

## Problem

One event loop served all of a node's shards in arrival order. An app server has one connection to a node, so a hot shard's backlog waited in the sockets ahead of its neighbours' requests.

## Options

| Option | Verdict |
| --- | --- |
| [Several protocol loops](request-latency.md#several-loops-per-node-not-built) | Not built. A hot shard would still have one core, and would still delay the shards of its loop |
| Confirmed gets on the I/O threads | Not built. Every shard shares those threads, and the epoch would need a check from another thread |
| A hot shard's gets on a pool, with the results checked on the loop (`ParallelReads`) | Chosen. Ordinary load pays no hand-off, and the simulator interleaves it like other offloaded work |
| A queue per shard for a hot shard's writes (`WriteScheduler`) | Chosen. A write depends on the uncommitted ones before it, so it stays on the loop |

A shard is hot above 32,000 gets or written rows per second, after a burst of 512. All gets also leave a loop whose input has a backlog; that rule was not measured alone, and nor were a third and fourth I/O thread.
Simulated clusters with an even shard count set the rate to 0. `smoke` passed on real processes with that rate and eight times its load.

## Measurements

Three nodes per site with 12 shards, 20 clients and `keys: {hot_shard: ...}`, on 14 cores of a machine whose other cores were busy. A temporary build switched both mechanisms off and on between bursts of 1.5 s, three times each.
Each table row lists its three bursts in order; the first ran with the least compiled code. Every run passed the checker.

| Offered to one shard | Mechanisms | Served by its node, thousands/s | Its read p99, ms | Its write p99, ms |
| --- | --- | --- | --- | --- |
| 150,000/s, 19% writes | Off | 151, 150, 150 | 12, 9, 5 | 16, 12, 7 |
| | On | 150, 150, 150 | 9, 5, 5 | 9, 11, 6 |
| 300,000/s, 19% writes | Off | 213, 233, 247 | 532, 303, 257 | 537, 307, 262 |
| | On | 278, 286, 284 | 18, 13, 14 | 1,425, 946, 1,065 |
| 550,000/s, 1% writes | Off | 217, 314, 336 | 1,327, 995, 762 | 1,327, 999, 766 |
| | On | 479, 545, 546 | 203, 34, 15 | 203, 34, 15 |

In the last run, clients refused 176,917 requests at their limit of outstanding ones. **The cost is the overloaded shard's own writes,** which are refused and retried, and so wait about three times as long.

**The first measurement of the neighbours was wrong.** They showed no delay in either mode, because the leader balancer had moved them to other nodes within 15 s. So the mechanisms matter to neighbours only for bursts, or where no node has room.
The next run disabled the balancer and gave the same clients 2% uniform keys, at 300,000/s. The machine was busier:

| Mechanisms | Served, thousands/s | Neighbours' read p50, ms | Read p99 | Write p99 |
| --- | --- | --- | --- | --- |
| Off | 151, 172, 168 | 704, 506, 558 | 1,076, 904, 1,030 | 1,072, 914, 1,032 |
| On | 181, 223, 208 | 386, 104, 178 | 643, 264, 357 | 644, 274, 348 |

Shards on the other nodes had a read p50 of 2 to 4 ms. A light client with its own connection to the hot node had 14 to 20 ms in both modes, since connections are served in turn.

Queued writes took 64 rows per iteration even while input waited. A further run, on a less busy machine, compared that with 4 rows after 5 ms of backlog:

| Rows per iteration under a backlog | Served, thousands/s | Neighbours' read p50, ms | Read p99 | The hot shard's write p99 |
| --- | --- | --- | --- | --- |
| 64 | 258, 249, 270 | 23, 29, 8 | 141, 119, 22 | 1,835, 1,819, 1,589 |
| 4 (chosen) | 265, 268, 269 | 8, 8, 7 | 18, 35, 26 | 1,425, 1,810, 1,532 |

**So neighbours are delayed less, but not isolated.** The loop still routes, confirms, counts and encodes every get, and refuses every excess write. Once it falls behind on those, the backlog is in the sockets again.
Isolation at any load would need the I/O threads to refuse a hot shard's requests, or a limit per shard in the client. Neither is built.

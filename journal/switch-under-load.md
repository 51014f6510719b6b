# A switch under load

## Problem

A cutover on a saturated cluster paused writes for 6 to 15 s, which violates P5. Without saturation, warm switches took 170 to 290 ms at 40% of the load,
against a floor of 66 ms.

All runs here are a third of `dovetail-local` (three store nodes per site, 21 shards, 400 clients, a 30 ms link), on 11 pinned cores of a busy machine.

## Saturation

The gates looked only at the stream. Client input has a quota, so a saturated node streams on time while its clients wait for seconds.
The pause then adds to that backlog, and the target cannot process it either. An abort also released all held requests in one loop iteration.

| Signal for a gate | Verdict |
| --- | --- |
| The loop's CPU use | A loop that batches is busy long before it is saturated |
| Latency as the node measures it | Misses the wait in socket buffers |
| Latency that clients report | One slow client would block every cutover |
| Time since the node last had no waiting input, plus its p90 write latency | Chosen. The maximum over 1 s must be within `cutover_lag_max_ms` |

Only the last was built. A switch away from a site that is too small is a legitimate repair, so `--allow-saturated` skips the gate. `--force` does not, since scripts use it to skip the confirmation.

The test pinned each site's three store nodes to one core, at 6,000 requests/s with a 14-fold burst for 3 s, and asked for a switch every second. One run each:

| Build | Pauses during the burst and its backlog |
| --- | --- |
| b38477a | Five switches overlapped a write of 9.8 s, and a sixth one of 4.0 s |
| With the gate, and the faster data path of 607f6fe | One attempt sealed as the burst began and was aborted. The next waited at the gate. The slowest write took 3.1 s |

So that run still counts as a violation of P5: the checker counts every write that overlaps the command, and the burst alone delays writes by seconds. The gate
needs 250 to 500 ms to see a burst. It cannot see a saturated app server, or a target that is too small.

## Trace

Temporary timestamps at each hop, at 70% of the load with I/O threads. One switch from A to B, with a pause of 94 ms, in ms after the seal is proposed:

| ms | Event |
| --- | --- |
| 4 | The source's leaders get the seal. The pause begins |
| 7-8 | It commits there |
| 24-25 | It commits at the target |
| 41 | The last proof arrives |
| 44 | The decision commits |
| 59 | It reaches the target |
| 63-69 | The handover and the held writes commit |
| 90 | The client has handled the slowest reply |

That is 60 ms on the link, four commits of 3 to 10 ms, and 5 to 20 ms in a load generator that receives thousands of replies at once. No poll or timer is on the path. The pause therefore follows the
write latency: with saturated loops (write p50 of 19 ms), each store commit took 10 to 20 ms and the pause was 120 to 200 ms. The outliers that remain are single slow commits, such as one seal of 33 ms.

## Changes

- **Collect garbage in the preflight.** Young collections took 10 to 35 ms, every 2 s per node. In two runs, one fell within 150 ms of the seal in 6 of 18 switches. A node whose eden is
  over two thirds full now fills it before it answers the preflight. That left 0 of 54 in six runs. The collection still delays requests, but before the pause and not inside it.
  `System.gc()` was not used: its concurrent cycle has further pauses.
- **Release in batches, writes first,** with a budget of 32 MiB per node. This bounds a loop iteration after an abort. It gained nothing measurable in a normal switch (166-305 ms against 168-285 ms).
- **Batches of 128 were wrong for writes.** New requests ran between them, and the slowest held write was answered up to 28 ms after the last shard had opened. With all writes in one batch, and reads delayed by twice
  that batch's duration, it is answered as the last shard opens. That opening is about 10 ms later than before.
- **Held reads resume grouped by client,** so their replies share system calls. The source holds reads, and sends its pending changes, as soon as it proposes the seal.

The last two were timed only together: three alternating runs of nine switches, at 70% of the load. **The difference is within the noise.** They stay because the trace shows the gain on the node.

| | First pause | Median | Worst |
| --- | --- | --- | --- |
| Before | 182, 130, 107 ms | 124, 110, 113 ms | 182, 130, 143 ms |
| After (defc080) | 125, 150, 117 ms | 122, 116, 115 ms | 129, 187, 134 ms |

For large clusters, a seal is pushed only to nodes that lead a shard, and they answer once instead of twice. Only the target's leaders repeat their proofs, with a doubling delay, and a held request no longer asks all
control nodes for the epoch. On 594 store nodes, the repeats alone would have been about 16,000 messages a second at the control leader. This was not measured on separate machines.

**Wrong guess:** that `FlushPacer` delayed the seal, which took 15 to 20 ms to commit. With client sockets on I/O threads it took 4 ms, so the bypass was dropped before it ran.

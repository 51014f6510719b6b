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

## At the full load

These runs have the whole `dovetail-local` cluster and load on an otherwise idle 32-core virtual machine, with 2 to 4 million rows. Its host took up to 16% of the CPU time,
and each line is one run, so differences under about 10 ms mean nothing. Before them, the median pause was 120 ms.

| Each on top of the previous | Switches | First | Median | Worst |
| --- | --- | --- | --- | --- |
| Held writes resume in order of arrival, 64 at a time, and new reads wait behind them | 8 | 138 ms | 116 ms | 138 ms |
| [Leaders balanced by load](leader-balance.md), and mapped run files; the same build twice | 32; 20 | 109; 148 ms | 99; 108 ms | 156; 148 ms |
| With `pin_threads` (not the default) | 20 | 121 ms | 99 ms | 142 ms |
| Unpinned. Writes resume in order of their first attempt, and the rehearsal holds 3,000 requests per switch | 10 | 158 ms | 100 ms | 185 ms |

**One batch of all held writes was a wrong conclusion.** Short batches had lost because they ran shard by shard. The oldest write sets the pause, and a younger one has slack
as long as the node evaluates writes faster than they arrived. Arrival is not age either: toward the clients' site, a write that was refused across the link arrives up to 30 ms after
younger ones. One such write was sent at 12 ms, arrived at 54, and was evaluated at 93, 29 ms after its node had opened. Requests now carry their age.

The rehearsal used to hold about 100 requests per switch, too few for the optimizing compiler. The second switch, in which site A opens for the first time, took 142-156 ms in three
runs before that change and 97 ms in the one after it.

A typical switch, in ms after the seal is proposed: the source's leaders have it at 3-5 and have committed it at 6-9; the target has committed it at 24-29; the decision is proposed at 45,
commits at 47 and reaches the target at 63; the handover has committed everywhere at 72; the slowest write is answered at 90.

What remains above 100 ms:

- **The first switch.** It discards compiled code on the request path: about 20 methods in the generator, and 10 to 37 traps in a node, some of them caused by the tracing itself. One was the class of a shard's stream,
  which is now off that path (not timed). The slowest write is sent 130 to 340 ms after the seal, into the backlog that follows.
- **Backlog at the target.** Its loops are 70-75% busy without a switch, so any stall drains three times as slowly as it grew. The write of 185 ms waited 158 ms in one node, for which we found no cause.

Varied inside one run of 32 switches, with no difference: batches of 16 writes, and a delay of 10 or 20 ms before the held reads.

Rejected on paper: deciding at the target site would save one round trip, but the source could then not abort a cutover whose link is cut. Replicating held writes tentatively before the
decision would save about 8 ms, and put undecided rows into logs and checkpoints.

## A leader that fails at the full load

`peak-faults.yaml` freezes or kills a leader outside and inside a switch. At 75% of the load, the three switches paused for 578, 241 and 246 ms, and a restarted node rejoined with a write p99 of 99 ms.
From that run we concluded that the staggered return of leadership was enough, and did not build a wait for the restarted node's rehearsal.

That was too early. At the full load the pauses were 697, 319 and 210 ms, but one of the two restarted store nodes delayed writes by 1,368 ms as it rejoined. It was not traced.
The likely fix is to return a shard only after the node's rehearsal, or the hottest shard last.

# The backlog before and after a cutover

## Problem

`dovetail-local` [paused writes for 224-460 ms](cutover-measurements.md) at worst, against a target of 60. Mirroring was the suspect, and cutovers toward the clients' site (A) were the slowest.

All runs here have that scenario's cluster and load on an otherwise idle 32-core virtual machine, with 1 or 2 million rows, no lag drill and no contract. Temporary counters recorded, in every process and
millisecond, the requests sent, refused, held and answered, and every JVM logged its safepoints. Where possible, variants took turns inside one run. **The pauses of 224-460 ms did not recur,** even with the
old build, so the table's size or that machine accounts for most of them.

## Whole runs

One run per row, in this order. Times are in ms. *Before* is the slowest write while clients mirrored, less the link's round trip if the primary was remote.

| Build | Rows; cutovers | First | Median | Worst | Worst read | Before: first; later | Control windows |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6ae7e7c | 1M; 9 | 105 | 91 | 117 | 155 | 243; 92-420 | 50-70 |
| 7ccd04e with this entry's main changes | 1M; 21 | 86 | 66 | 87 | 106 | 88; 20-40 | 52-78 |
| f71ca91 | 2M; 21 | 135 | 78 | 135 | 156 | 168; 52-206 | 50-69 |
| 6ae7e7c | 2M; 21 | 77 | 77 | 115 | 163 | 247; 110-216 | 50-83 |
| 42f31aa with the smaller sample | 2M; 21 | 89 | 69 | 130 | 162 | 122; 28-158 | 52-59 |
| The same, with Shenandoah in the generator | 2M; 21 | 74 | 76 | 116 | 129 | 206; 31-172 | 51-186 |

From f71ca91 on, these builds also compressed their run files. Their compaction threads then used 0.8-1.4 cores against 0.1, which probably cancels the gain of the second row.
Their nodes also ran without concurrent class unloading. Only the old build ran without the counters. The target of 60 ms is missed in every run.

## Mirroring

It did delay real requests, but no longer than the cool-down, so it did not lengthen the pause. Four cutovers of one run per row:

| Copies | Highest rate, thousands/s | Slowest write before | Pause toward A | Toward B |
| --- | --- | --- | --- | --- |
| One packet each | 141, 33, 49, 34 | 185, 177, 159, 129 | 92, 84 | 76, 58 |
| Batched per node | 131, 207, 91, 43 | 184, 266, 203, 133 | 97, 76 | 68, 64 |
| Held at the initial rate | 17 | 147, 55, 74, 77 | 91, 92 | 63, 55 |

**Wrong guess: that cheaper copies would end the delay.** A client raises its rate until it sees a delay, so batching alone bought a higher rate with the same delay. Its cost is that the target's packet rate is no longer proven.

**Throttling defeated the warm-up.** The first copies deoptimize the client's reply path. Clients took that stall for overload, and the gate accepted 8% of the load after 2 s. The target's first 100 ms then built a backlog, and the pause was 170 ms.

| Change | Its gain |
| --- | --- |
| The rate rises by a sixteenth of the load, not a quarter. A request that is not copied needs no map entry, and a delay is seen without waiting for the copies | Timed together: two ramps to a warm target reached 253,000 and 272,000 copies/s, with slowest writes of 77 and 41 ms |
| A throttled client first mirrors 2 s worth of requests, or for 8 s | The first pause was 88 ms against 170, in one run each. The gate takes 9-10 s against 3, **which the migration time includes** |
| A target that was the primary in the last 30 s gets only a sample | Slowest write 20-40 ms, and a gate of 1.9 s against 3 |
| That sample is 20 copies/s per client, not 40. The generator polls epochs with a get, not a scan | Not isolated. At 40, store CPU time rose by 1.2 cores during each command |

The first version of the sample trusted any leader that had committed the handover. A test then found a follower that was elected during the seal, and had served nothing.

The first ramp still delays writes by up to 200 ms on this machine, where the target's compilers share the source's cores. `cold-target` on it, with 3 million rows, has cores to spare: the slowest write was 20 ms while all requests
were mirrored, 47 ms at the seal, and 105 ms in the following minute, against 42 in the control window. The gate took 5.9 s. Its pages were warm, and separate machines were not used.

## Toward the clients' site

Two cutovers of one run, in ms after the seal was proposed, from the first shard to the last:

| | Toward B | Toward A |
| --- | --- | --- |
| The source has the seal | 19-21 | 17-19 |
| It commits there | 22-25 | 22-25 |
| It commits at the target | 41-45 | 40-48 |
| The target has the decision | 49-54 | 57-60 |
| The handover commits | 52-63 | 66-89 |
| Requests refused by the source | 800 | 11,900 |
| Requests that reach the target before the decision | 5,000 | 9,000 |
| Slowest write; read | 63; 85 | 97; 139 |

Latency rises by a round trip toward B, which hides 30 ms of traffic. Toward A it falls by one, so the target must serve 30 ms of traffic at once. No protocol avoids that.
The control leader's "all sealed" at 45 ms was no delay: with the voters at the target, that report has crossed the link twice.

| Change | Toward A, without | With |
| --- | --- | --- |
| One node of the target notifies each client of the seal. Refusals fall to about 800 | Writes 92, 97, 92 | 91, 84, 76 |
| Held reads resume oldest first, in groups of 20 ms, not client by client | Reads 152, 98 | 99, 73, 95, 94, 72 |
| Batches of held writes stay at 64, so the oldest commit behind less work | Writes 70, 70, 78 | 66, 52, 72 |

The last variant also capped batches of reads at 256, which was not kept, because cold targets needed the larger ones. Two one-line variants were dropped: 1 ms between batches of writes gave 69 and 59 ms
but cost reads about 20, and 3 ms after the first batch gave 65, 70 and 60.

## What stalls the control windows

| Cause | Measured |
| --- | --- |
| Waiting for a core | With 22% of the machine idle, a primary's protocol loop runs 75% of the time and waits for a core 14%. A log thread waits twice as long as it runs. So a commit takes 3-5 ms, and a stall drains slowly |
| Young collections in nodes | Four a second in the cluster: 4-6 ms at the median, and up to 36 |
| G1's remark | 9 ms at the median, and 23 of the 39 pauses over 10 ms in one run. With `-XX:-ClassUnloadingWithConcurrentMark`, 1.7 ms and none |
| The generator's collections | 9-21 ms, every 10 s |

The same collector in the nodes and the generator, one run each, with the primary remote:

| Collector | Node safepoints, median | Write p50, p99, max | Store cores | Write p99 in backfill |
| --- | --- | --- | --- | --- |
| G1, and the parallel collector in the generator; two runs | 5.5; 5.3 | 6.5, 19, 40; 8.1, 26, 60 | 14.1; 14.4 | 114; 463 |
| ZGC | 1.2 | 9.7, 27, 56 | 15.1 | 1,827 |
| Shenandoah | 0.9 | 10.1, 47, 169 | 15.0 | 3,817 |
| Generational Shenandoah | 1.2 | 8.3, 30, 54 | 15.1 | 856 |

A core is worth more here than the pauses, so nothing changes. Shenandoah in the generator alone gained nothing either, and doubled the checker's time.

## The cutovers that still miss

Those over 80 ms in the fifth run. Hops are those of the last shard, as its node saw them.

| Target | Pause | Seal arrives | Commits | At the target | Handover commits | Cause |
| --- | --- | --- | --- | --- | --- | --- |
| A | 130 | 52 | 59 | 79 | 98 | A source loop stalled for 30 ms, with no safepoint. Write p50 was 19 ms before |
| B | 106 | 22 | 28 | 48 | 60 | Held writes took 64 ms. The slowest was sent at 238 ms, and no long safepoint explains it |
| A | 94 | 27 | 35 | 57 | 81 | Every hop was 5 ms slow, and a target node collected for 7 ms during the release |
| B, the first | 89 | 23 | 28 | 48 | 63 | Held writes took 68 ms. The generator then sent 33 ms late: see below |
| B | 86 | 21 | 32 | 54 | 68 | One commit of the seal took 11 ms |
| A | 85 | 28 | 32 | 51 | 69 | A source loop was 9 ms behind, and a target node collected during the release |

At its first seal, a client takes branches that its compiled code lacks, and one generator process recompiles for 400 clients. Removing two such branches from the reply path took them out of the deoptimization log,
but the first pause only went from 88 to 86 ms. Those of the send path remain.

An undisturbed cutover takes 52-55 ms toward B and 52-70 toward A: 30 on the link, and four commits on a machine that is three quarters busy. Its window of 0.65 s contains two or three collections,
so the worst of 21 cannot be far below the worst control window. Only less CPU time per request would lower both.

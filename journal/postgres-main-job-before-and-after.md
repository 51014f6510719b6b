# Where the PostgreSQL main job's time goes, before and after the cutover's changes

**Result.** Both local scenarios now complete with no violation. **The pause without a fault did not get shorter,** and stalls still break the 2 s bound. [Writes to the remote site exceed 2 s under stalls without a cutover too](#under-stalls-with-control-windows). The write p99 during conversion fell from 545 to 13 ms.

*Before* is 3b725d99 with [the corrected benchmark](postgres-bench-corrections.md). *After* is 81d29b3b for 64 shards, and 33578ef5 otherwise. Each run had 32 virtual cores to itself, under `time-locally`.
The changes are [the installers' priority](postgres-installer-priority.md), [the common pause](postgres-pools-pause-together.md), [the seal's worker](postgres-seal-ends-new-worker.md), [the conversion's vacuum](postgres-conversion-vacuum.md) and [the loss scan's](postgres-loss-scan-never-ends.md). These runs time them only together.

## `postgres-64-shards`

The two builds ran in turn, three times each, at 0.1 to 0.5% steal time. A deadline ended the old build's runs after 8 to 10 cutovers, so its worst pause has fewer samples.

| | Before | After |
| --- | --- | --- |
| Median pause, ms; limit 120 | 584, 597, 616 | 590, 601, 664 |
| Worst pause, ms | 1,749, 789, 671 | 674, 815, 733 |
| Expand to the first cutover, s | 70, 54, 52 | |
| The same with contract, s; CPU limit 33 to 37 | | 51, 55, 59 |

So the gain that the common pause showed on 8 cores does not appear here. The next table is from each build's first run. Times are the seconds until 50%, 90% and all of the shards had finished.
The CPU limit is the CPU time above the baseline's, divided by the cores that were idle then. Shares are in percent of the cores' time up to the 90%: compute, send, disk, steal and idle.

| Task | Before | CPU limit | Shares | After | CPU limit | Shares |
| --- | --- | --- | --- | --- | --- | --- |
| Enter expand | 5.4, 6.8, 7.6 | 6.4 | 85, 2, 0, 0, 13 | 3.6, 3.9, 4.4 | 3.6 | 82, 2, 0, 0, 16 |
| Conversion | 8.0, 11, 12 | 9.5 | 79, 3, 1, 1, 17 | 5.1, 6.7, 8.8 | 7.1 | 82, 3, 0, 0, 15 |
| Copy | 16, 19, 24 | 19 | 81, 4, 1, 0, 14 | 10, 13, 15 | 12 | 80, 4, 1, 0, 15 |
| Verification | 5.7, 7.7, 12 | 9.0 | 81, 4, 0, 0, 14 | 4.9, 6.0, 7.7 | 6.1 | 80, 5, 1, 0, 14 |
| The shards' pauses in the median cutover to b, ms | 399, 517, 620 | | | 386, 514, 584 | | |
| The same, back | 439, 542, 609 | | | 423, 538, 626 | | |
| Write p50 and p99 in conversion and copy, ms | 4.0, 95 | | | 3.6, 30 | | |

That pair is the old build's slowest run and the new one's fastest. The cores are busy and the tails are short. The last shards to copy were also the last to verify.

## `postgres-local`

One run of each. The old build's deadline came during the copy. The new one migrated in 296 s, against a CPU limit of 104 s.

| Task | Before | CPU limit | Shares | After | CPU limit | Shares |
| --- | --- | --- | --- | --- | --- | --- |
| Conversion | 146, 183, 183 | 65 | 51, 7, 2, 1, 39 | 120, 176, 176 | 59 | 51, 8, 2, 1, 38 |
| Copy | Unfinished | | 48, 8, 2, 3, 40 | 56, 133, 133 | 43 | 51, 8, 1, 0, 39 |
| Verification | Unfinished | | | 29, 66, 66 | 21 | 51, 8, 1, 0, 40 |
| Loss check | | | | 27, 36, 36 | 16 | 56, 11, 1, 0, 32 |
| The shards' pauses in the median cutover to b; back, ms | | | | 537, 623, 623; 535, 614, 614 | | |
| Write p50 and p99 in conversion, ms | 2.5, 545 | | | 2.4, 13 | | |
| Requests in the pools' queues then; the disk's MB/s | 110; 255 | | | 2.3; 205 | | |

Before, ten application sessions waited for `WALWrite` on average. With the vacuum the disk is no longer saturated, and conversion takes no longer.
A third of the cores are idle because the pacer allows the driver 4.5 busy sessions for four shards. Why one shard converted 56 s after the median was not traced.

A later run at 4448f2e5, after the fixes of routers, locks and triggers, also completed with no violation and no failed request. It took 320 s at 3.0% steal time, and its worst and median pauses were 1,025 and 718 ms.
One run on a busier host cannot show whether those fixes cost time.

## Under stalls

`postgres-64-shards-stalls` ran once, with a deadline of 9 minutes. Its 26 processes were stopped for 15.2% of the time, and the host withheld another 5.9%.
**It had 121 violations of P5,** and no other. No request failed.

- It completed four cutovers, with pauses of 1,528, 2,051, 1,506 and 4,351 ms. The two over 2 s were on the way back.
- Each needed three seals, and its command took 40 to 79 s. `replication-lag` was closed for 375 s, `catalog` for 298 s and `route` for 221 s. Most of `catalog`'s time was [a false difference](program-reader-steals-output.md), which held the fifth cutover until the deadline.
- The oldest request at a seal had waited for 190 ms in the median, and 1,199 ms at worst.

## Under stalls, with control windows

That run ended before its control windows, so it could not tell a cutover's cost from the stalls'. The routers, the seal and the gates were also changed between 0fdcefa6 and 6a46eac4.

**Result.** Those changes made no difference that three runs of each build can show. The median of nine pauses was 1,522 ms before and 1,505 ms after, with 20 and 18 seals. No request failed, and **one run of each build violated P5.**
**With the primary at site b and no cutover, every run had a write of over 2 s.**

**Method.** The builds ran in turn, each with 32 virtual cores to itself and the default seed. The scenario keeps the load, pools, link and stalls of `postgres-64-shards-stalls`.
It has 128,000 rows, 5 s each of warm-up and baseline, three cutovers and 8 control windows. It has no lagged switch and no contract.

```
sed -e 's/1_000_000/128_000/;0,/wait: 20s/s//wait: 5s/;s/baseline: 10s/baseline: 5s/;s/switch: 19/switch: 2/' \
    -e '/lagged_switch/d;s/control_windows: 21/control_windows: 8/;/# Contract/,$d' \
    scenarios/postgres-64-shards-stalls.yaml >short.yaml
testing/machines/time-locally output short.yaml --deadline 330s
```

Three figures in a cell are the cutovers to b, back to a, and to b again. The gate wait is the time until the gates first opened.

| Build, run | Pauses, ms | Seals | Gate waits, s | Violations, all of P5 | Steal time | Exit status |
| --- | --- | --- | --- | --- | --- | --- |
| 0fdcefa6, 1 | 1,673, 905, 1,362 | 5, 1, 3 | 8.1, 8.7, 9.6 | 0 | 0.1% | 1, at the deadline |
| 0fdcefa6, 2 | 1,161, **2,358,** 1,194 | 1, 2, 2 | 3.9, 12, 11 | **15** | 0.1% | 1 |
| 0fdcefa6, 3 | 1,522, 1,892, 1,814 | 2, 3, 1 | 4.6, 16, 8.7 | 0 | 0.0% | 0 |
| 6a46eac4, 1 | 1,122, 1,505, 1,944 | 5, 1, 1 | 4.3, 8.9, 5.9 | 0 | 0.0% | 0 |
| 6a46eac4, 2 | 1,484, **2,448, 2,246** | 1, 4, 1 | 5.9, 9.6, 8.5 | **32** | 0.1% | 1 |
| 6a46eac4, 3 | 1,576, 1,440, 1,084 | 1, 1, 3 | 4.7, 9.6, 7.1 | 0 | 0.3% | 0 |

A control window is as long as its run's median cutover window. The builds' windows therefore differ in length, and their medians are not comparable. The gates' times cover the whole run.

| Build, run | Control windows | Their slowest write: median and worst, ms | Windows over 2 s | Seconds closed: `replication-lag`, `catalog`, `route` |
| --- | --- | --- | --- | --- |
| 0fdcefa6, 1 | 5 of 25 s | 1,917, **2,278** | 1 | 81, 64, 54 |
| 0fdcefa6, 2 | 8 of 16 s | 1,606, **2,193** | 2 | 58, 37, 45 |
| 0fdcefa6, 3 | 8 of 15 s | 1,705, **2,591** | 3 | 71, 44, 51 |
| 6a46eac4, 1 | 8 of 6.5 s | 1,199, **2,394** | 3 | 61, 51, 29 |
| 6a46eac4, 2 | 8 of 7.0 s | 1,392, **2,049** | 2 | 68, 43, 54 |
| 6a46eac4, 3 | 8 of 6.7 s | 1,434, **2,282** | 2 | 47, 34, 32 |

- 3 of 18 cutovers and 13 of 45 control windows had a write of over 2 s. One write can overlap two adjacent windows. So at this stall rate, a violation of P5 does not show that the cutover caused the wait.
- In the control windows, the write p50 was 65 to 67 ms and the p99 819 to 930 ms, less the round trip. At site a, during `advance read-flip` under the same stalls, they were 4 to 6 and 586 to 692 ms, and the slowest write took 1.1 s.
- The waits did not grow from window to window, over as long as 135 s.
- The earlier run's three seals per cutover are not the rule, and neither is the direction of its long pauses. Nine of the 18 cutovers needed one seal, and one pause of over 2 s was on the way to b.
- A cutover's step took 10 to 59 s, and 10 to 14 s with one seal.

The earlier run had an older build, eight times the rows and 5.9% steal time. These runs do not show which of them caused its pause of 4.4 s.

## What stands in the way

- **Without a fault, the pause is CPU time.** The fence ends every application backend and starts it anew, and both streams restart. [No part is large](postgres-pause-statements.md), and [no design with warm backends](postgres-pause-profile.md#warm-backends-four-designs-none-as-safe-as-the-fence) is as safe.
- **Under stalls, a cutover needs 16 servers, the routers and the leader in turn,** and one of them is nearly always stopped. The gates sample all shards at one instant, so they are rarely open together.
  That costs time and seals, but at under 1% steal time the pauses are about as long as the slowest writes without a cutover. **A faster cutover alone would not keep the bound,** because writes to the remote site already exceed it.
  With 19% stalls that also stop the clients and the link, [the pools serve less than a busy shard's load](postgres-remote-route-collapse.md). The control windows at 15% showed no such growing queue.
- **The full load on separate machines has not run,** because one machine does not yet keep the bound under stalls, and those machines have such stalls.

## An independent tester's attack

About 210 cutovers with 420,000 checked requests, half of them with a fault, had no lost write, wrong answer, hang or pool that stayed paused. Two finds are open:

- [Two routers can lose an update of their file](postgres-pools-pause-together.md#what-stands-in-the-way), which failed requests in 2 of 38 rollbacks.
- A leader that freezes just after it proposes a rollback's handover pauses writes for 1.6 to 1.9 s, and once for 2.2 s on shared cores. In one trace the election took 570 ms, and the next leader's logins and installers 750 ms.

The tester also found the benchmark as strict as before, by reading. Its higher CPU weights shorten the pause, so both builds above have them.

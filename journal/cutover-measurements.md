# Cutovers with mirroring and the decision at the target

[Performance](../docs/performance.md) has the figures. This entry compares them with 0.1.0, and looks at the slow cutovers.

## Against 0.1.0

`postgres-match` alternated with 91fcf68 plus the new measurement, three runs each.

| Figure | 0.1.0 | 2d2a4150 |
| --- | --- | --- |
| Worst write pause | 82, 21, 30 ms | 32, 17, 19 ms |
| Median pause | 16, 13, 15 ms | 12, 10, 11 ms |
| Write p50 before | 2.5, 2.6, 2.6 ms | 1.1, 0.9, 1.0 ms |
| Read p50 before | 1.6, 1.7, 1.8 ms | 0.46, 0.38, 0.41 ms |
| Write p99, worst window | 10, 12, 14 ms | 9, 11, 11 ms |
| Store cores before | 1.9, 1.8, 1.8 | 3.0, 3.0, 3.0 |
| Migration time | 32, 24, 33 s | 49, 45, 56 s |

**The full load got worse on one machine.** These runs did not alternate, and 0.1.0's pause window was shorter. Its worst pauses were 144-199 ms, against 224-460 now, and its
migration took 48-56 s, against 85-126. Its worst window had a write p99 of 102-158 ms, against 149-471. So the slower pacing has not bought a better worst window, although it did
in a shortened scenario (57-66 against 315 ms). In two of three runs, that window now lies after the backfill.

## The slow cutovers

The first run of `dovetail-local`. Hops are in ms after the seal was proposed, as the control leader saw them. The last row is its best cutover.

| Target | Pause | Decided at | All sealed | Decided | All open | Highest write p50 in the 2 s before the window |
| --- | --- | --- | --- | --- | --- | --- |
| A | 455 | target | 84 | 99 | 137 | 89 |
| A | 247 | source | 28 | 70 | 142 | 17 |
| A | 244 | target | 48 | 57 | 110 | 41 |
| B | 219 | target | 45 | 53 | 88 | 54 |
| A | 181 | target | 43 | 57 | 73 | 46 |
| B | 66 | target | 42 | 49 | 62 | 30 |

The protocol explains little of the slow ones. Four of five followed seconds in which the machine was saturated, with a write p50 of 41-89 ms against 5 before the migration.
Mirroring runs in those seconds, and is the likely cause. [Later runs](cutover-backlog.md) confirmed the delay, but did not reproduce these pauses. Lowering the mirrored rate when real requests slow down was tried, and is in these runs;
before it, a shortened scenario paused 431-768 ms toward A.

## A transfer that was too slow

The first attempt at the wiped node allowed each sender 450 KiB/s. We forgot the inserts, which add rows at nearly that rate, and the node was still receiving rows after 17 minutes.
At 1,200 KiB/s it was ready after 580 s.

## After cheaper mirroring and pacing on the p90

249e83e alternated with 0.1.0 plus the new measurement, three runs each. The 224-460 ms above did not recur.

| `dovetail-local` | 0.1.0 | 249e83e |
| --- | --- | --- |
| Worst write pause | 131, 114, 124 ms | 124, 120, 121 ms |
| Median pause | 94, 93, 94 ms | 75, 84, 82 ms |
| Worst read pause | 301, 285, 526 ms | 177, 127, 133 ms |
| Control windows, median | 52, 51, 56 ms | **58, 71, 77 ms** |
| Write p99, worst window | 132, 196, 105 ms | 112, 159, 156 ms |
| Migration time | 61, 64, 63 s | **81, 75, 74 s** |

The worst pause gained nothing, and latency with both sites streaming got worse, for a cause that was not traced. In the slowest cutover of each run, all shards were sealed
26, 53 and 42 ms after the proposal, the decision committed at 67, 54 and 47, and all were open at 123, 67 and 56. So in two of three, the protocol explains only half of the pause.

In `postgres-match` the worst pause fell from 32, 196 and 25 ms to 21, 14 and 14. The migration took 33, 31 and 29 s, against 35, 26 and 26.

One of 459 cutovers with a fault inside took 1,197 ms. Its target leader was frozen, and 565 ms passed between the decision and the first open shard, which is unexplained.

Commands on 1,000 rows just after `cluster start` were up to 3.4 times slower than on 0.1.0, and a CSV export of 2 million rows 7-15% slower. Neither was profiled.

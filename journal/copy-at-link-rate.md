# Filling the link with the site copy

## Problem

On 42 machines, `dovetail` copied 13.4 GB in 148 s, which is 36% of its link. The median shard waited 46 s to start, and the target site was 64% idle.
Each node may send a twelfth of the link, 21 MB/s, so every node must send all the time. Four rules prevented that.

| Rule | Effect |
| --- | --- |
| [A declined order ended the delegation](declined-copy-ends-delegation.md) | One node sent its six shards alone |
| A copy waited for its shard's backfill | The link was idle at first, and later whenever the backfill was slow. Both shapes crossed it |
| The pacing's minimum was 4.5 MB/s beside a step, and 11 MB/s otherwise | It charged the sender for the standby's work, which costs its requests nothing on other machines. A paced copy also sent stored sections, which are almost twice as large as compressed rows |
| The window counted any delay over 40 ms as a queue on the link | A chunk's round trip includes its own 16 ms on the link, both event loops and the receiver's write. A read within the site took 24 ms there. Two chunks of 310 kB per 100 ms are 6 MB/s, the rate that [earlier runs](scale.md) saw. This cause is computed, not traced |

## Changes

- **The copy runs beside the backfill.** A receiver already applied the sender's pending rewrites, for snapshots. So this removes a condition, and adds no mechanism.
  Old files that a copy still reads count toward the three replicas that may be on disk twice. Without that rule there could be five.
- **A copy gets at least a quarter of a thread,** 27 MB/s, and compresses rows whenever the link has a queue.
- **Neither applies if the sender's host also has a store node of the other site.** There the standby's three translations and its writes compete with the requests.
- **The window halves after six late chunks in a row,** since a stall delays only those in flight. Late means three times the least round trip, within 40 to 90 ms. So a site's heartbeats keep their old limit.

## Options that were not built

| Option | Why not |
| --- | --- |
| Three or four copies per node | It enlarges the least window too, and with it the queue on a thin link. Stalled copies could also take every slot of the backfill |
| Measuring the delay against the round trip at the least window | Copies that share a link would each take the others' queue for their baseline |
| A new state `DECLINED` | An existing message says the same |
| Replica sets of 16 shards each, instead of 18, 16, 15 and 15 | With 16, one node of three still sends six shards, so no gain was expected. In the later run the set with 18 did end 9 s after all others. Every node derives the first placement from `cluster.json`, so this needs a stored version of the rule |
| A shorter `mirror` gate | Its 10 s are 8 s of mirroring at a rate that the real requests' latency limits, and the cool-down. They warm a target that has never served, and [a cold one failed requests](mirrored-requests.md) |
| A faster purge | By the code, each replica takes a flush at 30 MB/s or more, and then 300 ms at the least share, one replica at a time. [Both limits](pacing-by-cause.md) protect write latency |

## Measurements

### One replica set per site

Each site had three store nodes with addresses of their own, 16 shards and 3 million rows. The load was 10,000 requests/s, and the link had 30 ms and 21 MB/s per node.
Each store node was stopped 15% of the time, in bursts of 5 to 60 ms, and had no JIT warm-up. Every run passed the checker. The link needs 12 s.

| Eight cores for each site; each row adds a change | Seconds | GB sent | Share of the link | Write p50 / p99 before | In the backfill |
| --- | --- | --- | --- | --- | --- |
| 3b725d99 | 25.7 | 0.82 | 53% | 1.4 / 92 | 4.5 / 72 |
| The delegation | 24.2 | 0.84 | 56% | 1.3 / 82 | 2.3 / 62 |
| The window | 24.5 | 0.76 | 51% | 1.4 / 51 | 4.7 / 78 |
| The overlap and the minimum rate | 18.1, 19.0 | 0.70, 0.72 | 64%, 64% | 1.1 / 46; 0.9 / 47 | 6.8 / 72; 6.8 / 108 |

These are single runs, except the last row. **The last two changes make the gain,** and were not timed apart. They raised the median write by about 2 ms, and the backfill itself took 16 s instead of 8 to 12.
**The window shows no gain here.** This rig has stalls, but not the steady delay of the real machines.

| 8 cores | Seconds | GB sent | Write p99 before; in the backfill, ms |
| --- | --- | --- | --- |
| Shared by both sites: 3b725d99 | 35.6, 36.9 | 0.89, 0.90 | 46; not kept, and 47; 66 |
| All changes | 25.1, 28.5 | 0.74, 0.81 | 88; 132, and 46; 89 |
| Four for each site: 3b725d99 | 33.9 | 0.83 | 60; 151 |
| The delegation and the window | 35.1 | 0.85 | 73; 213 |
| All changes | 30.5 | 0.75 | 79; **446** |

**These runs were short of CPU time,** mostly for the JIT compilers, so the link was at most half used. They show a cost: on a saturated primary, the higher minimum raises latency.

### 42 machines

[One run](dovetail-on-42-machines.md) with all changes, on quieter hosts, copied 10.9 GB in 70 s. That is 62% of the link over the whole time. The median machine had finished after 55 s.

### `dovetail-local`, where the sites share a host

3b725d99 and 2adb4933 alternated on a 32-core machine, with 4 million rows, the full load, 7 cutovers and a warm-up of 12 s. Only the delegation and the window differ there. No run had a violation or a failed request.
The first pair had 7% and 2.5% steal time, and the others under 0.5%. Times are in ms unless marked.

| | 3b725d99 | 2adb4933 |
| --- | --- | --- |
| Migration, s | 69.6, 60.7, 61.2 | 53.5, 64.2, 58.4 |
| Of that, backfill, copy and verification | 37.8, 32.1, 34.9 | 25.9, 35.3, 32.4 |
| Write p99 before | 324, 80, 67 | 2,310, 82, 59 |
| Write p50 in the backfill | 43, 14, 15 | 47, 17, 12 |
| Write p99 in the backfill | 188, 59, 97 | **496**, 74, **561** |
| Write p99 in the control windows | 70, 39, 78 | 29, 89, 43 |
| Worst pause | 349, 187, 117 | 206, 140, 254 |
| Median pause | 136, 90, 73 | 106, 84, 82 |
| Control windows: median | 103, 75, 82 | 72, 120, 75 |
| Control windows: worst | 194, 94, 140 | 85, 151, 112 |

The times overlap, so there is no gain here. The 496 ms followed a baseline that was already overloaded. **The 561 ms have no known cause,** and three runs cannot exclude that the change contributes.
The warm-up was too short: the p99 before is seven times that of earlier runs, and the pacing takes its limit from it.

# A node's memory over time

## The soak's growth

In the [one-hour soak](scale.md#the-soak), the store nodes' resident memory rose from 392 to 620 MiB, and a leak was not ruled out. That machine selects the serial collector.

A soak with waits of 12 s instead of a minute, at 5,000 writes/s, took a class histogram of each node every 85 s for 10 minutes. It ran on a shared machine, like all runs here.

| What grew | Measured | Bound |
| --- | --- | --- |
| `byte[]`, mostly memtable slabs | 65 MB at a standby and 86 MB at the primary, flat from minute 2 | The pool keeps its peak, within 15% of `memory_mib` |
| `long[]`, which fits the Raft log's index | From 3 to 30 MB at the primary, and to 7 MB at a standby, whose entries are batches | The log's 24 segments |
| Sessions of replaced clients | 13,000 more in 6 minutes, or 2 MB | About 65,000 per shard |
| The decoded sessions of each replica's last snapshot | 7,800, or 2 MB. `SnapshotReceiver` kept the finished sink | **Fixed** |
| Filler objects that a full collection leaves | Up to 19 MB, which looked like live heap | **Fixed** by `MarkSweepDeadRatio=0` |
| Control nodes | 10 to 13 MB, with no trend | |

So no unbounded growth was found. The real soak replaces 1,800 clients, whose sessions take about 4 MB per node by calculation. Evicting them by age would change when a retry gets its answer, for little gain.

Resident memory had two other causes:

- **The serial collector grows its old generation to the heap's limit before it collects it.** `OldGenerationCollector` now checks every 3 to 4 minutes. Its 62 collections took 76 and 80 ms at the median of two runs, and 185 ms at most.
  G1 would avoid those pauses. It was not tried, because its concurrent threads are why crowded machines do not use it.
- **Log replay read each 16 MiB segment into a new array, and each was promoted.** A restart grew the heap to as much as 538 MB, and 517 MB were still committed three minutes later. With one buffer, the most was 278 MB.

**Wrong guess:** that periodic collections would be enough. The second cause appeared only in the first run with them. Both runs below have 51 faults in 15 minutes, at 3,200 writes/s. Cells are MiB, as the median / maximum over store nodes.

| Minutes | Periodic collections: resident | Without mapped files | Also one replay buffer and immediate shrinking: resident | Without mapped files | Live heap |
| --- | --- | --- | --- | --- | --- |
| 2.5-5 | 270 / 589 | 247 / 484 | 249 / 482 | 226 / 380 | 63 / 103 |
| 5-7.5 | 321 / 683 | 298 / 581 | 328 / 486 | 287 / 382 | 60 / 103 |
| 7.5-10 | 337 / 739 | 314 / 634 | 349 / 444 | 287 / 355 | 60 / 116 |
| 10-12.5 | 454 / 746 | 370 / 635 | 354 / 524 | 310 / 393 | 76 / 133 |
| 12.5-15 | 484 / 668 | 377 / 616 | 378 / 548 | 340 / 434 | 80 / 129 |

The last medians still rise, so 15 minutes do not prove a plateau. Two standby nodes that never restarted kept a committed heap of 206 to 226 MB from minute 7, while their live heap rose from 58 to 66 and from 59 to 70 MB.
That run had no histograms, and its 2,000 replaced clients explain about 4 MB. Control nodes stayed at 120 to 122 MiB.

The [one-hour soak](performance-0.1.0.md#soak) with these changes kept its median between 306 and 352 MiB from minute 10. The earlier one, at e0e2ac6, rose from 392 to 620 and peaked at 771.
Between minutes 20 and 60, the live heap of three nodes that never restarted went from 119 to 137, 68 to 77 and 65 to 77 MiB. That is more than their sessions explain, so a [later soak](heap-soak.md) took histograms. G1 has not had a soak.

## Full collections under G1

A [shard of 31 million rows](scale.md#a-copy-that-could-not-finish) had a full collection with 585 of 1,392 MB live. It reproduces with 4.5 million small rows and `memory_mib: 512`: a backfill, and then a copy over a link so slow that
the retained changes fill their budget. About 145 of 240 MB are then live: indexes, memtable slabs and retained changes. The last are all promoted and die later.

With `-Xmn`, G1 gives the young generation its fixed size even out of the reserve for survivors. A mixed collection then finds no free region, frees nothing, and a full collection follows. Now only the maximum is fixed, and the reserve is 15%.
Each row sums the three primary nodes of one run. The 45 s runs were taken in the order fixed, variable 15%, variable 10%, fixed, variable 15%.

| Young generation; reserve | Load | Full collections | Failed evacuations | Largest heap after a collection, MB | Total pause, s |
| --- | --- | --- | --- | --- | --- |
| Fixed; 10% | 4,000 writes/s for 130 s | 8 | 42 | 240 | 4.4 |
| Variable; 15% | | 0 | 1 | 202 | 5.0 |
| Fixed; 10% | 8,000 writes/s for 45 s | 2 | 14 | 238 | 5.8 |
| Fixed; 10% | The same, stopped at 89% by the run's time limit | 0 | 1 | 214 | 5.8 |
| Variable; 10% | 8,000 writes/s for 45 s | 0 | 0 | 216 | 5.9 |
| Variable; 15% | | 0 | 0 | 176 | 5.7 |
| Variable; 15% | | 0 | 0 | 208 | 7.1 |

The variable size is the fix; these runs do not show that the larger reserve is needed. With the default `memory_mib`, the young generation reached its former size after five collections. The run of 31 million rows was not repeated,
and at `memory_mib: 2048` its copy would still outlast the retained changes.

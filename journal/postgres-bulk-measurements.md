# Measurements of PostgreSQL's bulk work

`testing/benchmarks/time-bulk-work` ran the address split with priority `speed`, on an otherwise idle virtual machine with 32 EPYC cores. It used PostgreSQL 18, fsync and no link delay, and the data fitted in memory. Figures are thousands of rows per second. The two rooflines come from the same run, on 8 connections, or 12 in the last row.

| Version and table | Conversion | Plain `UPDATE` | Verification | Loss scan | Both scans | Plain digest of one site |
| --- | --- | --- | --- | --- | --- | --- |
| Before (2893a8c2), 400,000 rows | 33, 38, 38 | 413, 413, 450 | 91, 104, 120 | 168, 162, 173 | 59, 63, 71 | 1,481, 1,785, 1,464 |
| 8 connections (79a2b5e8), 3M rows | 139, 179, 203 | 340, 555, 607 | 711, 724, 815 | 1,176, 1,217, 1,365 | 443, 454, 511 | 1,774, 1,741, 1,999 |
| The same, 750,000 rows of 1.7 kB | 80 | 103 | 421 | 543 | 237 | 162 |
| The same, 1.5M rows in 16 hash partitions | 160 | 712 | 313 | 816 | 226 | 1,483 |
| The same, 1.5M rows in random key order | 166 | 441 | 483 | 582 | 264 | 1,735 |
| 12 connections and a divided table (cabbceaf), 3M rows | 195, 233 | 354, 596 | 1,159, 1,334 | 1,556, 1,726 | 664, 752 | 2,279, 2,283 |

The first two rows alternated. The old version had fewer rows because it is slow. At 300,000 rows the second version reached 113 in conversion and 447 in verification, because a scan starts with short rounds. The last version changed three things at once, and they were not timed apart.
A table with five more indexes did not finish within that machine's time limit. On a machine with a load of 149, its 800,000 rows converted at 46 against the plain `UPDATE`'s 68.

**Conversion** reaches its target of 200 in one of two runs. It follows the plain `UPDATE`, which varies between runs by a factor of 1.7. What remains above it is the guard triggers, the row lock and the stamp.

**Both scans miss their target of 1,000.** Each one alone exceeds it. Two scans at the plain digest's rate would give 1,140, and ours also split every text again. So the target needs the second scan to go, or to shrink to the rows that were written since the first.

At c20b8800, on 12 cores of a loaded machine, single runs gave these rates. The other two tables had last been timed before the table was divided.

| Table | Conversion | Plain `UPDATE` | Verification | Loss scan | Both scans | Plain digest of one site |
| --- | --- | --- | --- | --- | --- | --- |
| 3M rows | 203 | 470 | 1,425 | 1,889 | 812 | 2,499 |
| 1.5M rows in 16 hash partitions | 265 | 782 | 478 | 1,421 | 358 | 2,758 |
| 1.5M rows in random key order | 139 | 440 | 800 | 910 | 426 | 2,407 |

A scan in page order would help the last table. It was not built, because the sites' pages differ, and because an update can move a row to a page that the scan has passed.
The partitions verify three times as slowly as their loss scan, because [they are read twice](postgres-migration-time.md#redesigns-that-lost).

**Refinement** at 470 rows/s, one run at 79a2b5e8. The CPU time is that of the jobs' lasting sessions, so it omits the queue's vacuum.

| Case | Server µs per row | Median delay, ms | Longest delay, ms |
| --- | --- | --- | --- |
| No old snapshot | 167 | 35 | 64 of 86 samples |
| Beside the dead entries of a snapshot of two hours | 150 | 30 | 67 of 220 samples |

The target is 150 µs. Refinement still passes through the row trigger.

**Priority `latency`.** `postgres-one-shard` ran once at cabbceaf, up to read-flip: 2M rows under 4,843 requests/s, with a 30 ms link. It had no violation and no failed request. Conversion took 15.6 s, which is 128,000 rows/s against 11,000 before. The copy ended 30 s later, and verification took under 5 s.

| Window of 10 s | Write p99, ms | Read p99, ms |
| --- | --- | --- |
| The two before the migration | 3.8, 3.6 | 2.1, 2.0 |
| Expand and conversion | 9.5 | 5.2 |
| The end of conversion, and dual-shape | 381 | 350 |
| The copy | 10.1, 10.6, 9.0 | 4.5, 4.6, 4.5 |
| Verification | 15.0 | 7.7 |

**This misses the target of twice the earlier p99.** Most windows have 2.2 to 4.2 times. The cause of the window with 381 ms is unknown. The run's first window, before any migration, had 279 ms, and the virtual machine waited 16 s for its host's cores.
A likely cause of the rest is that the reference is taken during the migration, and that the samples omit the poolers. The next step is to compare the pacer's samples with the clients' own latencies.

**That run was not paced.** It turned out later that [the pacer saw none of the benchmark's clients](postgres-main-job.md), so those figures are in effect those of priority `speed`.

The shard of 31M rows was not run. At these rates its conversion would take 4 minutes and its copy nearly 8, so it would miss its 10 minutes. Part of that copy's time is fixed, so this projection is high.

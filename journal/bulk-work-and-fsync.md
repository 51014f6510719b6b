# Bulk work and the log's fsync

**The targets are missed.** They are a write p99 of 60 ms in the worst window, a worst pause at most 15 ms above the worst control window, and 60 s for the migration of 10 million rows.

## Measurement

`dovetail-local` ran at the full load on an otherwise idle machine of 32 cores, with seeds 1 to 3, and the commits alternated. **It was shortened:** 6 million rows, 7 cutovers, 7 control windows, and no lag drill or stragglers.
No run had a violation or a failed request. Times are in ms unless noted.

| | 8476a37e (0.3.0) | 2713fbf8 | 2713fbf8 on tmpfs |
| --- | --- | --- | --- |
| Wait for the host's CPUs, s | 288, 4, 2 | 22, 4, 3 | Within the last 3 |
| Worst pause | 212, 111, 143 | 161, 179, 114 | 103 |
| Median pause | 111, 106, 98 | 90, 88, 79 | 70 |
| Control windows, median / worst | 66/79, 92/129, 56/100 | 68/112, 72/90, 64/109 | 47/52 |
| Write p99 before | 22, 11, 10 | 27, 10, 75 | 5 |
| Write p99 in the worst window | 262, 167, 118 | 179, 134, 138 | 47 |
| Write p99 during the control windows | 24, 52, 37 | 30, 25, 54 | 11 |
| Migration, s | 90, 74, 71 | 71, 74, 70 | 43 |

Only the median pause differs by more than the ranges. The worst pause was 49, 89 and 5 ms above the worst control window.

The first complete version, 2e4976b, was not run again. At this load it had a write p99 of 0.8 to 2.3 s before any step, so it could not migrate. At 5% of the load it failed 264,714 requests, and paused for 504 ms ([baseline.md](baseline.md), which states its doubts about those runs).

## The bottleneck

The p99 per window of 10 s, in the three runs of 2713fbf8:

| Window | Write | Read | Fsync | Cause |
| --- | --- | --- | --- | --- |
| The one with expand | 71-143 | 67-139 | 6-16 | CPU. One or two seconds reach 94-252, and 86 on tmpfs |
| The middle of the backfill | 51-79 | 10-32 | 14-56 | The disk |
| Its end | 134-179 | 22-32 | 54-86 | The disk |
| Mirroring and cutovers | 40-110 | 33-131 | 2-40 | Mostly CPU |

The same backfill takes 30 s with a write p99 of 18 on tmpfs, and 51 to 55 s with 84 to 117 on disk. So the disk sets both figures, and the governor already trades one for the other.
A byte budget that follows the fsync's latency could lower the p99 only by prolonging the migration, so it was not built. Both targets need fewer bytes, and expand's second would still miss the first.

| Redesign | Result |
| --- | --- |
| A pause of up to 1.5 s, instead of 0.3 s, between erased log segments | Removed; it is in 1f02e6b3, and in the runs above. The purge's write p99 was 57, 55 and 30 against 53, 116 and 49. Two pairs on 8 cores showed no gain either |
| Reusing files | Already built for log segments and bulk loads ([purge-by-deletion.md](purge-by-deletion.md)) |
| Smaller log entries | Not tried. An earlier profile gave the log 110 of about 525 MB/s during backfill |

The next step is to find what writes at the end of the backfill, where the fsync is slowest.

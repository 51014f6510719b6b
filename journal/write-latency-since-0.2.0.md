# Did the row store's write latency rise since 0.2.0?

**The question is still open.** The runs below cannot distinguish the two commits from noise. No code changed.

## Problem

Three alternating runs of `scenarios/dovetail-local.yaml` gave these write p99 values, in ms.

| Phase | a72ae064 | 8476a37e |
| --- | --- | --- |
| Baseline | 87, 11, 9 | 59, 43, 29 |
| Control windows | 31, 34, 47 | 57, 147, 162 |

## Method

A shorter scenario kept the cluster and the request rates, with 1 million rows instead of 10 million. Its steps were a
14 s warm-up, a 5 s baseline, expand, dual-shape, a roll-out to 80%, backfill, read-flip, one cutover, a 6 s wait and
8 control windows. The commits alternated on an otherwise idle 32-core virtual machine, whose host had other tenants.
A script sampled `/proc/diskstats` and `/proc/stat` every 5 s.

## Runs

Latencies are in ms. Host wait is the time that the virtual CPUs waited for the host during the whole run.

| Commit | Seed | Host wait, s | Peak steal, cores | Peak 5 s mean of device write latency | Write p99: baseline | 6 s wait | Control windows | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a72ae064 | 1 | 744 | 15.1 | 5.2 | | | | Ended by the 115 s timeout, without a report |
| 8476a37e | 1 | 439 | 8.5 | 2.9 | | | | Ended by the 115 s timeout, without a report |
| a72ae064 | 2 | 186 | 6.6 | 2.2 | 10,289 | 47 | 183 | Failed: 92,233 violations, 440 failed requests |
| 8476a37e | 2 | 28 | 2.6 | 0.9 | 11,207 | 49 | 43 | Failed: 980 violations, 6,472 failed requests |
| a72ae064 | 3 | 3 | 0.2 | 0.8 | 40 | 22 | 20 | Passed |
| 8476a37e | 3 | | | | | | | Skipped at the benchmark's time limit |

The violations that were read, four per failed run, were all long pauses (P5). The others were not examined.

## Wrong guesses

- A 14 s warm-up was assumed to be enough. Its write p99 was 6 to 11 s in all three reports, and both failed runs
  still had a backlog during the baseline and the backfill. Their baselines say nothing about the steady state.
- The host was assumed to be quiet. Only one run had almost no steal time.

## Conclusion

At a72ae064 alone, the p99 in control windows ranged from 20 to 183 ms, and the higher value came with 4 to 7 cores of
steal time. That range contains all three earlier values of 8476a37e, whose one value here was 43 ms.

This does not rule out a regression. Two of the earlier slow runs of 8476a37e had only 3 and 4 s of host wait, so steal
time does not explain them. The short scenario also omits 20 cutovers and 90% of the rows, and so their background
work. No hypothesis about the code was tested. The next measurement needs a warm-up of at least 40 s, the cutover
drills, and several runs per commit with less than 10 s of host wait.

## Later runs

Three quieter runs of 8476a37e, with 6 million rows and 7 cutovers, had a write p99 of 24, 52 and 37 ms in the control windows ([bulk-work-and-fsync.md](bulk-work-and-fsync.md)). 2713fbf8 had 30, 25 and 54.
That is the level of a72ae064, so the values of 57 to 162 did not repeat. The scenario was shorter, and a72ae064 was not alternated with them, so a regression in the full scenario is unlikely but not excluded.

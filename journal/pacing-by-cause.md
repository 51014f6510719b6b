# Pacing by what the work causes

## Problem

The [latency-first governor](latency-first-pacing.md) doubled the migration time and left the worst window unchanged. The goal, a p99 within twice its earlier level, is **still missed**.

Runs used a 32-core virtual machine and shortened scenarios: *full* has the load of `dovetail-local`, and *light* that of `postgres-match` on 12 cores.
Each thread's `schedstat`, the disk's counters and all safepoints were sampled every second. Latencies are p50 / p99 in ms, as medians over seconds. Rows are single runs or parts of one, and hosts differed.

## Causes

| Cause | Evidence |
| --- | --- |
| The stream and two shapes | Full, with no background work: write p99 is 7-9 before the migration and 17-35 after the backfill. So the old limit of 1.5 times could not be met at any share |
| Waiting for a core while others are idle | Full: write p99 is about 17 with 9 idle cores and 28-96 with 7. Idle time stayed above 5 cores. This fits Linux's shorter search for an idle core near 85% utilization; the kernel was not traced |
| The same at a light load | 0.7 cores of background work raise read p99 from 0.9 to 5. With 3.3 cores it is 3-8. A low share therefore buys little |
| Disk bandwidth | After 8-10 s at 700 MB/s, one machine's disk sustained about 500, of which the full load took 250. Write p50 was 40-50 beside a read p50 of 4 |
| JIT compilation | The compilers take 1.3-3.8 cores in the 2 s after expand. Write p99 reached 139 there with 0.5 cores of background work |
| Purge | Its steps scan almost no rows, so nothing paced it. Light: 1.4 GB/s of discards, and a write p99 of 13 beside a read p99 of 2 |
| Not traced | Two light runs each had a second with a write p99 over 110 and fast reads. In one, 770 MB were written with no background work, perhaps the writeback of the generator's history |

## Chosen

The governor limits each interval's p90 to twice its level plus 1 ms. A copy gets twice its former part of the share. The checkpoint that ends a rewrite is charged to the share, and a truncation is followed by a sleep.
Background threads run at nice 10. One light pair with 3 million rows; the host was somewhat slower in the first run:

| | 3a0531b | With these changes |
| --- | --- | --- |
| Expand to read-flip; whole migration | 32 s; 38 s | 11 s; 19 s |
| Write and read p99 before | 3.5, 1.5 | 3.3, 1.4 |
| The same per 10 s window of backfill | 68, 5.0; 8.4, 5.5; 9.1, 5.5 | 8.3, 5.8 |
| Purge: time; median and worst second's write p99 | 1.1 s; 10, 10 | 2.3 s; 4.8, 14 |

Two full pairs were lost to an overloaded host, so **the final settings are not measured at the full load**. With a limit of 2.5 times and compressed rows, 3 million rows took 24 s to read-flip, with a worst write p99 of 81 against 8.6.
Pacing the purge showed no clear gain there: 68 and 101 in 5-6 s, against 69-92 in 4-5.5 s with only the truncations paced. The copy's rate was not timed alone.

## Thread priorities

Light, at a fixed share, switched every 2 s within one run. The compilers had the background threads' policy.

| Background threads | Write | Read | Their cores |
| --- | --- | --- | --- |
| Normal | 4.5 / 17 | 1.9 / 13 | 4.6 |
| Nice 19, and 0.3 ms slices for request threads | 1.8 / 6.0 | 0.7 / 4.5 | 4.0 |
| `SCHED_IDLE` | 1.3 / 6.0 | 0.5 / 4.3 | 3.4 |
| `SCHED_IDLE` on 5 cores | 1.4 / 9.0 | 0.4 / 2.8 | 2.1 |

- In a second run, write p99 was 5.0 at nice 19, 5.5 with the short request slices too, 5.2 at nice 10 and 4.2 with `SCHED_IDLE`. So those slices are removed; they are in 37d6f18.
- At the full load, no policy lowered latency at equal background CPU.
- A starved thread delays every safepoint. On saturated cores, a spinning process waited up to 468 ms with `SCHED_IDLE`, 281 at nice 19, 44 at nice 19 with a 0.1 ms slice, and 28-36 at nice 10.

## Other losers

- **The median as the signal**, with compilers at nice 0: no shorter, and a lag of 359 ms, in one run with a saturated disk.
- **`-XX:-UseInterpreter`**, to prevent speculation on branches: the run kept 30 cores busy and had not ended after 140 s.

## Roofline

With the stream on, the full load takes 23 cores, and queueing grows steeply from 25. Background work took 10 µs per row in the last light run and 21-33 µs in full ones, so 10 million rows in 30 s need at least 3.3 cores.
Their 25 GB need 50 s of a disk that sustains 500 MB/s. Both targets together need cheaper requests and fewer bytes, not another governor.

# Pacing PostgreSQL's bulk work by the applications' latency

**Problem.** Priority `latency` only meant one connection. It converted 11,000-13,800 rows/s on any server, so 31 million rows took about an hour. It protected nothing either: write p99 rose from 3.2 to 93 ms during a verification.

**Options.** None but the last was built.

| Signal | Why not |
| --- | --- |
| The round trip of a probe query | It includes the link and the worker's own pauses, and no wait for a row lock or a commit |
| `pg_stat_database.active_time` | It gives only a mean, and includes the driver's sessions |
| `pg_stat_statements` | It is optional, and has no percentiles |
| Each session's last statement in `pg_stat_activity` | Chosen. It is a sample of the real latencies, with their lock waits and commits |

**First design.** The workers take the samples between their batches, so pacing needs no connection. A sleep of 1 ms in the same call measures the wait for a core, which the server does not record.

The reference cannot be measured only once, because traffic changes during a long migration. So the work stops for 0.4 s every 8 s, which costs 5% of its time. The stops follow the wall clock, so that the shards of one server stop together. A server without traffic has no stops.

The level is a number of busy connections, and may be a fraction. It falls by 30% after a window of 0.4 s in which over 1% of the samples exceed 1.5 times the reference's p99, or in which a replica's lag rises. Otherwise it grows by 30%. The reference already includes the triggers' cost, which is why the factor is below the promised 2.

**Limits.** The reference also includes what the work leaves behind, such as a checkpoint or an autovacuum. Waits in a pooler are not seen.

[The measurements](postgres-bulk-measurements.md) have its results.

## Why the first design failed

Wait events were sampled every 25 ms, with one or two shards of Dovetail's load on 12 cores. The pacer was wrong in both directions.

| Fault | Evidence | Change |
| --- | --- | --- |
| It missed stalls | Commits stalled for 60 ms about once a second. The workers stalled with them, and by their next sample each session had run a later statement | A thread and a connection of its own sample every 8 ms. A statement that waits for WAL counts in each sample |
| One stall in a stop became the reference | The WAL rate rose from 12 to 87 MB/s within 5 s, and that window's write p99 was 1,130 ms | The reference is the lower median of seven stops' percentiles. The first three stops are 2 s apart |
| It slowed down for noise | Conversion of 2 million rows took 60 and 75 s, mostly at the minimum level | A difference below 3 ms does not count, in place of 0.5 ms. It then took 31 and 33 s |
| It sped up during a backlog | In a loss scan it used 1.9 cores while clients waited 1.2 s for a full pool. A full pool keeps the server's statements fast | Routers report PgBouncer's mean wait, and over 5 ms halves the level. That step's worst write p99 fell from 1,237 to 305 ms, and it took 31 s in place of 20 |

The margin comes from one conversion with the new sampler, in which the level hardly affected the latency:

| Busy connections | Under 0.35 | To 0.7 | To 1.4 | To 2.8 | To 5.6 |
| --- | --- | --- | --- | --- | --- |
| Windows of 0.3 s | 54 | 84 | 52 | 29 | 14 |
| Their median p99 at the server, ms | 3.1 | 3.4 | 3.6 | 4.6 | 4.1 |

So the margin trades about 1 ms of p99 for half the time. On a server whose p99 is under 3 ms, it permits more than twice that p99.

The level now grows by 20% per window, and falls by 15 to 50% in proportion to the excess. Its minimum is 0.05 while the p99 is four times its limit, and otherwise 0.25. That lower minimum was not timed by itself.

| Signal of a backlog outside the server | Why not |
| --- | --- |
| A higher statement rate during the stops | PostgreSQL flushes its counts once a second, and a stop is shorter |
| Every session of a role is busy | That also holds for a pool that uses its connections in turn |
| An absolute limit on the p99 | An application with slow queries would hold the work at its minimum |

[A later entry](postgres-migration-time.md#changes) tried another reference and a faster growth, which were removed again.

**Limits.** A queue in the application's own pool, or in a pooler without a router, is still unseen. A job that starts during an overload takes it as its reference.

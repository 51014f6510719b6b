# Where the main job's time goes on 64 PostgreSQL shards

One run of `postgres-dovetail` at 4c7cc6ea, on 150 virtual machines with 364 cores. [Its question](postgres-separate-machines.md#the-question-of-the-run-with-64-shards-written-before-it) was written before it.
It had all 64 shards, 50 million rows, 400 clients, TLS and a real 30 ms link, but **15% of Dovetail's load**: 46,500 requests/s. The machine time that was left paid for two cores per database, and the full load needs about eight.
The link's bandwidth was not capped. Traffic passed through tunnels on the machines' own cores, and the hosts withheld up to 64% of some machines' time.

**The run failed, and ended before contract.** It violated P5 with 271,473 writes, and 1,309,708 of its 43.6 million requests failed. No write was lost and no answer was wrong:
P1 to P4 passed, with 9.4 million acknowledged writes and 103 million audited rows. No rollback completed, so P6 was not exercised.

## The table

Times are in seconds from a phase's start on its first shard. Each shard copies as soon as it has converted, so those two phases overlap. `testing/machines/report-time` made the figures.

| Phase | Limit | Half of the shards | 90% | Last | Tail | Up to 90%, a primary's cores: computing, sending, disk, withheld, idle | The last shards, and why |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Install expand | 2.3 | 2.5 | 2.8 | 7.0 | 4.2 | 44%, 3%, 2%, 7%, 43% | 50, 20, 33: saturated, or 26% to 41% withheld |
| Conversion | 79; 11 for a plain `UPDATE` | 119 | 196 | 278 | 82 | 45%, 3%, 3%, 12%, 36% | 50, 60, 47: 2% to 15% idle, and 17% to 55% withheld. The pacer slowed them |
| Copy | 68; 128 at 2 Gbit/s | 111 | 159 | 257 | 98 | 43%, 4%, 3%, 12%, 39% | The same three, which started last |
| Install dual-shape | | 0.8 | 1.1 | 1.4 | 0.3 | Too short to sample | 50, 9, 15 |
| Verification | 18 | 21 | 34 | 57 | 23 | 47%, 4%, 3%, 12%, 34% | 50 and 47: 2% idle. 48: 51% and 64% withheld at its two sites |
| **Expand to read flip** | **About 100** | | | **361** | | | Every shard waited for shard 50 at two gates |
| The cutover's gates | | | | 347 | | 45%, 4%, 2%, 14%, 35% in their first 155 s | `route`, for the queues of saturated shards; `replication-lag` |
| The seal that succeeded, from its commit | 0.09 | | | 0.71 | | Too short to sample | The first shard opened after 0.48 s. 60 was the last to seal, drain and open |

| One request, ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| A write, 41 to 71 s: before expand was installed | 8.0 | 50 | 20,000, and rising |
| A write during conversion and the copy | 12 | 268 | 61,000, the clients' timeout |
| A write during verification | 14 | 165 | 61,000 |
| A read in the baseline; during conversion | 5.5; 6.4 | | 15,000; 61,000 |

The writes' figures are the medians of each second's percentiles.

**How the limits are counted.** A phase's limit is the CPU time that it added to the baseline's on the primaries, divided by the cores that were idle in the baseline. It takes this code's cost as given, and overlapping phases share some of that time.
The whole is conversion plus verification plus expand, as if the copy overlapped fully. A plain `UPDATE` did 276,000 rows/s on four connections of another machine. That is 11 s for a shard's 776,000 rows on its one idle core.
The copy moved 32 GB. A seal needs three link round trips.

**What the idle time waited for.** During conversion a primary had 0.4 active sessions of the driver on average, so the pacer held the rest back. Its applications waited for their own clients inside transactions (0.9 sessions) and for the WAL (0.7).
The standbys were 81% idle, the control nodes 75%, and the app machines 40%. No role's disks were busy for more than 9% of the time.

## The tail is slow machines

The last shards had the same rows as the median one, and shard 50 the same load. Its machine was saturated before the migration began: a queue grew from the 38th second on, and reached the clients' timeout of a minute.
That one shard has 1.7% of the requests, which is enough to set the p99 of the whole run. The layout left it no slack. Tunnels and the virtual machine's own processes took 0.3 of a primary's two cores on average, and 0.4 there in one sample.

A shard's work cannot move to another machine, because its rows are there. So the remedies for a tail are fewer: give it less to do, or let the others go on. Conversion and the copy already do the latter.

## What I changed during the run

The run does not count as one with default settings.

| At | Change | Why |
| --- | --- | --- |
| 266 s | `migrate prioritize speed`, until 424 s | Shard 50 was at the pacer's minimum, with 15% done and 11 more minutes to go. It finished 90 s later. So the table's last conversion, last copy and verification are too good |
| 560 s | All control nodes restarted, with `cutover_lag_max_ms` at 1,000 | In every sample, one to eight shards lagged by 270 to 830 ms, each time others. The leader measures that lag, and 42% of its time was withheld. The cause is inferred |
| 570 s | Three pools grew from 10 to 40 backends | The `route` gate's advice. It did not help a machine without CPU time |
| 650 to 735 s | All routers restarted with a build that reports no queue | That is what `--force` does, which the running scenario could not pass. I wanted to see a cutover of 64 shards |
| 950 s | The steps ended | The machine time was running out |

## The cutover waits for the slowest of 80 PgBouncers

**The `route` gate was right to hold the cutover.** Without it, 11 of 12 attempts aborted, and so did all 12 of the rollback. The median shard's longest write was 8.8 s across the first series and 29 s across the second,
because the pauses followed each other before the clients' queues had drained.

Each abort named a PgBouncer that had not acknowledged the seal within 400 ms, or 300 ms beside the target. In 18 of the 23 that was one app machine, with 25% of its time withheld and 64 pools to pause. It acknowledged after about 740 ms.
The attempt that succeeded took 0.71 s from the seal's commit to the last open shard. 0.41 s of that passed before the first shard was sealed, which is the wait for the routers.

Those two timeouts were constants, so no setting could have helped. They now grow with `drain_timeout_ms`. The default is unchanged, because an abort should end a pause within 1 s. That change has not run at this size.

## What stands in the way

- **A pause of 500 ms needs every router to pause 64 pools in well under 400 ms.** A router on a machine with a quarter of its time withheld needed 740. Going on without the last one would keep the data safe, since the fence does that, but its clients would get errors.
- **Conversion costs seven times a plain `UPDATE`,** including the refinement and the copy beside it. The median shard took 1.5 times the limit of that cost, so less work per row gains more than other pacing.
- **The whole took 3.6 times its limit, and the tail is 105 s of the 361.** With the default priority, the tail would have been about 9 minutes longer, by the status's estimate.
- **Whether the full load passes is still open.** It needs about 1,300 cores, and a check before the start that replaces machines which cannot carry the baseline.

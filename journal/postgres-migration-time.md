# Where a PostgreSQL migration's time goes

**Problem.** One shard of 2 million rows took 3.4 times as long as the handwritten migration, where the target is half. `postgres-large-shard` had never run at its size.

**Method.** *Idle* runs had 32 idle virtual cores and one disk for both sites. *Loaded* runs had 8 prioritized cores of a machine with a load of 60 to 170, and their data on tmpfs.
In loaded runs, `pg_stat_activity` was read ten times a second, and the pacer logged each window. All runs had shorter waits than their scenario.

## Two million rows

`postgres-one-shard` alternated twice between 5e307abf, 98ffc031 and `postgres-handwritten`, on the idle machine. Times are in seconds.

| Phase | Before | After | Handwritten | Limit |
| --- | --- | --- | --- | --- |
| Expand and conversion | 44, 33 | 29, 30 | 7, 8 | 4: 50 core-seconds on 12 connections |
| The copy, until the stream has caught up | 33, 28 | 23, 29 | 12, 13 | 3.6: 0.9 GB over the link |
| Verification | 9, 9 | 6, 6 | None | 1: the plain digest's rate |
| The cutover's command | 2.1, 2.1 | 2.3, 1.7 | 0.6, 0.7 | 0.1: three round trips |
| **All** | **88, 71** | **60, 66** | **20, 21** | **9** |
| Write p99 before, ms | 3.0, 3.0 | 3.1, 3.0 | 2.8, 2.9 | |
| Its worst window without the cutover | 88, 133 | 83, 156 | 19, 136 | |
| Its other windows | 6 to 10 | 6 to 9 | | |

**The target of 10 s is missed, at 3.1 times the reference.** It is about the sum of the limits, and those leave out the disk. The two sites write 3.7 GB of WAL, which takes 15 s at this kind of disk's 240 MB/s.
**The p99 misses its target too,** before and after: most windows have 2 to 3 times the earlier p99, and one per run has a stall.

A loaded run after the changes took 71 s. The last column has the mean number of the job's sessions in each state.

| Phase | Seconds | What the time went to |
| --- | --- | --- |
| The plan's checks and expand | 5 | Serial statements |
| Conversion | 30 | Of 12 connections, the pacer allowed 5.3. Of those, 2.2 computed, 1.2 waited for the table's extension lock, and 0.4 for other locks. The rest were between statements |
| The schema, the slot and the small tables | 6 | Round trips on one or two connections |
| The large table's copy | 10 | At the standby, 1.4 computed, 2.0 waited for WAL, extension and page locks, and 0.6 for the link |
| Foreign keys and statistics | 2 | One table at a time |
| The subscription, its backlog and the reverse stream | 5 | Round trips, and one apply worker |
| Verification | 8 | 1.8 computed at the primary and 1.3 at the standby |
| The cutover's command | 5 | Its gates, and the move of the voters |

So about 23 s are serial steps, most of which do not grow with the table. That alone is twice the target.
With priority `speed` the run took 59 s, and the write p99 of its conversion was 28 to 34 ms against 4.5 before. Of its 12 connections, 3.8 computed and 4.2 waited for the extension lock. So the pacer is not the main cost here.

A `perf` profile of conversion is flat: no function has over 3.1%. A row costs about 25 µs on one connection and 50 µs on twelve, where a plain `UPDATE` takes 10.
Each row still calls five trigger functions, which return at once. A `WHEN` clause would skip them, but [costs every client's statement](postgres-write-cost.md).

## Changes

| Cause | Evidence | Change | Gain |
| --- | --- | --- | --- |
| The pacer took noise for its own effect | Its reference was the median of seven stops' p99, 0.9 ms, while other stops had 4 to 8 ms. In two noisy runs, conversion took 65 s on tmpfs and 124 s on the shared disk | The reference is the p99 of all stops together, without those that show a backlog | None in a calmer loaded pair, with 31 and 30 s. The idle runs above are the only evidence of a gain |
| It was slow to start and to recover | After one burst the level stayed below 0.25 for 10 s. Each job needed 4 s to reach its maximum | It returns to 0.25 unless a backlog lasts, and grows by up to 60% per window if there is headroom | Not timed apart from the first |
| Each change of the level stopped all workers of the copy | Of 8 connections, 2.8 and 3.7 were active at the standby in two runs | A worker starts and stops by itself | 4.4 and 3.8 were active. With the faster start, the ranges took 13 and 13 s in place of 20 and 15 |
| The standby logged and wrote the table again at its first read | 559 and 737 MB of WAL during verification | The copy runs `VACUUM (FREEZE)` after each 64 MB of a table | 30 and 33 MB, for 135 to 205 MB more during the copy |

**The first two changes (3cf0884e) were removed again.** Neither had shown a gain by itself. Both large runs with them had a far higher write p99 than earlier ones: the 20 million rows below, and [`postgres-local`](postgres-pause-profile.md) with 565 ms in conversion.
No alternating run ties that to the pacer. But both changes let it work harder after a stall, and the default priority is latency, so the earlier policy is the safer one. The figures of 98ffc031, 4c7cc6ea and f64b59fe include them.

## Redesigns that lost

| Design | Result |
| --- | --- |
| Copy during the conversion, and let the stream carry the converted rows | Tried by removing the copy's wait for the conversion: 109 s against 70 and 71 s. One apply worker was busy for 50 s with the 2 million updates |
| Convert at both sites, and keep those updates out of the stream | Not built. It needs a replication origin for the conversion, and a write under an origin voids the verification, because the stream skips it |
| Let contract's scan check only the rows that were written since verification | A scan that only tests `xmin` reached 4.5 and 5.1 million rows/s, against 1.6 million for the loss scan. Both scans together would rise from 700,000 to about 990,000. Not built, because the last check before an irreversible step would have to trust transaction ids across restores and failovers |

**Partitions verify slowly because they are read twice.** The shapes are checked through the root table, and then each partition is compared by itself. A plain table has one pass for both.
In one loaded run, the second pass and the search for its ranges took about as much of the primary's time as the first. A pass per partition would remove it, and was not built.

## A large shard

`postgres-large-shard` ran three times at 98ffc031 on the idle machine, without its control windows. A run there could last 15 minutes with its loading and audit, **and 31 million rows did not fit.**

| Rows | Result | Conversion, s | Copy | Verification | Contract and purge | Write p99 before; worst window, ms | Disk, MiB/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31 million | Stopped in the copy, and ended before its verdict | 604 | | | | | |
| 20 million | Passed in 565 s, with a pause of 671 ms | 284 | 179 | 30 | 68 | 2.7; 1,483 | 186 |
| 20 million | Stopped in the copy, with no violation and no failed request | 267 | Over 149 | | | 2.9; 1,720 | 220 |

**The target of 10 minutes is missed:** conversion alone takes that long, and the whole projects to 17 minutes.

**The disk is the likely bottleneck.** The servers used 4 to 5 of 32 cores. The complete run wrote 120 GB, or 6 kB per row, which takes 500 of its 618 s at 240 MB/s. The disk's queue was not sampled.
Single fsyncs took up to 578 and 946 ms, and about half of the windows with bulk work had a write p99 over 50 ms. That fits [the checkpoints' syncs](postgres-wal-stalls.md#the-checkpoints-sync), which the pacer sees only when they have begun.

An earlier run of 10 million rows, on another host and before these changes, converted 116,000 rows/s against 51,000 to 75,000 here, and its worst window had 176 ms.
The two versions have not alternated at this size, so **it is not known whether the size, the host or the new pacer explains that difference.**
The next design to try limits the WAL bytes per second to what the disk has sustained, because a checkpoint's cost follows the bytes and arrives many seconds later.

## Peak throughput through PgBouncer

The primary had one core, which it saturated. `pgbench` sent 81% reads, 10% address updates and 9% other updates through PgBouncer, unprepared, on 12 connections and 200,000 rows.
Each figure is the median of three periods of 9 s in a loaded run.

| Run | Bare table, requests/s | In read-flip, with both streams | Share |
| --- | --- | --- | --- |
| 1 | 14,194 | 11,290 | 80% |
| 2 | 16,002 | 12,048 | 75% |
| 3 | 15,428 | 9,148 | 59% |

The median is at the target of 75%, but the runs vary too much to show that it is met. [The profile](postgres-stream-audit.md#peak-throughput) attributes most of the difference to the clients' backends, where the triggers run.

## Idle shards

One loaded run each had 1 read and 1 write per second in read-flip. One shard took 0.42 cores, and 16 shards 1.63. So the six control nodes have a fixed cost of about 0.35 cores.
Each further shard adds 0.054 cores in the servers and 0.027 in the control nodes. It runs 67 statements per second, which take 29 ms:

| Poll | Statements per second | ms per second |
| --- | --- | --- |
| The usage samples | 12 | 6.7 |
| The probes of both catalogs | 2 | 6.0 |
| The standby's guard | 5 | 3.6 |
| The heartbeats, without their waits | 5 | 2.4 |
| The refinement queue | 6 | 2.1 |
| The routers' reports | 8 | 2.0 |
| The epoch installers | 12 | 1.6 |
| Others | 17 | 4.6 |

**The target of 0.02 cores is still missed, and nothing was changed.** No poll is a quarter of the cost, so every interval would have to be four times as long.
The usage samples would then miss more short sessions, and the guard would leave an opened standby open for longer.

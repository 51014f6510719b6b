# The main job on PostgreSQL, with all parts together

**Problem.** The write path, conversion, verification, site copy, seal and route had each been measured alone. Together, at 42d20a36, both scenarios collapsed.
These are single runs on 32 virtual cores with PgBouncer 1.18, with the drills cut to five cutovers.

| Scenario | Baseline write p99 | From expand on | Result |
| --- | --- | --- | --- |
| `postgres-local` | 6.9 ms | During conversion the median write took 49 s. The servers rose from 7.1 to 13.7 cores, while the route fell from 3.6 to 1.8 and the generator from 3.7 to 1.8 | 826,588 failed requests, and pauses of 65 s. The machine waited 2,311 s for its host's cores |
| `postgres-64-shards` | 4.5 ms | The servers rose from 1.5 to between 12 and 26 cores, and the route fell to 0.5 | 11,103 failed requests. No cutover completed, because the one PgBouncer did not acknowledge a seal in time |

Only P5 was violated. The route lost CPU time while its backlog grew, which showed that something starved it.

## Causes

**The pacer saw no client.** The driver recognizes its own sessions by an `application_name` that starts with "twoshape ", and the benchmark's clients were named "twoshape bench".
With no samples, the pacer doubled its level in each window, up to 12 connections per shard. The same name kept the clients' statements out of the evidence of a shape's use.
They are now named "shipments".

**A backlog became the pacer's reference.** The reference is measured in a stop of 0.4 s, which a backlog outlasts. One such stop raised the limit to the backlog's latency, and the level then rose.
This was found by reading the policy, and two tests in `PacingPolicyTest` failed for it. One stop now raises the reference to the previous limit at most. A stop that is three times as quick as the reference discards the earlier samples.

**The route had the CPU share of one backend.** Linux's autogroup scheduling divides busy cores equally among sessions. Each PostgreSQL backend calls `setsid`. The generator, the PgBouncers,
their routers and the control nodes were all in the benchmark's session, as `/proc/PID/autogroup` showed. So once the pools were full, those processes together had the weight of one of over a hundred backends.
The control nodes held elections, each of which restarts every shard's controller. Each of these processes now has its own session, as it would have its own machine. The generator's threads still share one.

**The driver's own statements.** With 32 shards, `pg_stat_statements` showed about 0.2 cores per shard for the driver at the source, from expand to the second cutover. The clients took a ninth of that.
The largest was the query for a shape's blockers, which tested each of 3,400 built-in functions four times. It now takes 31 ms instead of 61.
Each shard's database also had about 230 sessions in that minute. `SessionPool` opens one for every step that has waited for 100 ms, and a new session's caches are cold, so overload probably feeds itself. That was not changed.

The changes landed together and were not timed apart.

## After the changes

One run of each unchanged scenario at 4dd20947. A deadline ended each before its control windows and contract. The host was quieter than before: the machine waited 100 s and 22 s for cores.

| Scenario | Result |
| --- | --- |
| `postgres-local` | No failed request. Conversion took 139 s, and the copy with verification 104 s. All 21 cutovers completed, one at its second seal, with pauses of 632 to 1,567 ms. P5 had one violation, whose request was not identified |
| `postgres-64-shards` | No failed request. The servers used 20 to 25 cores from dual-shape on. The first cutover needed 19 seals and 227 s. Four cutovers completed, with pauses of 6 to 37 s |
| `postgres-handwritten` | 21 s to its cutover, with a pause of 4,912 ms. The median write of its worst window then took 7.7 s |

**Still open.**

- In `postgres-local`, the write p99 was 1.9 s during conversion and 3.5 s during the copy, with a third of the cores idle. A wait for the disk behind a hot row's lock would explain it, but that was not measured.
- With the primary at the remote site for 25 s, its median write took 1.2 s. The link's pools may be too small, which was not tested.
- With 64 shards, the servers' load was about 0.3 cores per shard, where the clients alone needed 0.02. [A later entry](postgres-many-shards.md) has the causes.

## `postgres-local` passes

[The stalls of the WAL](postgres-wal-stalls.md) and [the pacer's faults](postgres-pacing.md#why-the-first-design-failed) explain the open points about its latency. These are single runs on 32 idle cores with PgBouncer 1.18, and times are in ms unless marked.

| Run | Result | Baseline write p99 | Write p99 of the windows with bulk work at site A | Pauses | Migration, s |
| --- | --- | --- | --- | --- | --- |
| 8a706ae0, pools of 10, before the pacer saw PgBouncer's wait | **Failed** with 110,618 violations, and no failed request. Its cores waited 2,998 s for the host | 3.5 | 15 to 11,600 | 553 to 12,423 | 383 |
| c8f36f8b, the unchanged scenario | Passed through contract, with no failed request | 5.7 | 10 to 84; mostly 12 to 25 | 486 to 1,195; median 571; control windows 112 and 197 | 412 |
| 8a706ae0, 4 million rows, five cutovers, huge pages and `vm.dirty_background_bytes` of 64 MB | Passed, on a noisy host | 16 | 7 to 77 | 430 to 611 | 96, without contract |

The failed run's first two pauses and its other slow requests were far over 2 s, but its violations were not read by promise. The host was much quieter in the second run, so the pair does not show what the change gained.

**The latency misses its target.** Without any bulk work, one shard's write p99 was 6.8 ms in read-flip against 2.2 ms before, while its servers' load doubled. At the remote site, a fifth of the writes take three round trips,
so their p99 is at least 60 ms after one is subtracted. That limit is physical. It was 74 to 97 ms, and up to 307 ms in contract's scan, which the pacer stretched to 145 s.

**The pause misses its target, and is bound by the CPU.** A profile of one shard with 48 backends showed these costs around each cutover:

| Work | CPU time, ms |
| --- | --- |
| The old backends exit, mostly to unmap the shared buffers | 330 to 400 |
| The new backends start, fault pages in, fill their caches and serve the backlog | About 600 above the steady load, within 0.4 s |
| The reverse stream's sender starts | About 100 |

Four shards do that at once, on a machine of which the steady load takes 15 to 19 cores.

| Option | Result |
| --- | --- |
| Pools of 8 in place of 12 | One shard paused for 246 to 446 ms in place of 291 to 615. Once every client had the new version, the remote pools queued, and pools of 10 had a window with a p99 of 721 ms. Rejected |
| One or two PgBouncers per shard, with larger pools | Two shards on 12 cores paused for 438 to 1,445 and 558 to 1,122 ms, against 455 to 1,162 with three |
| Huge pages | The last run above. It needs root, so the scenario does not assume it |
| Backends that outlive the seal | Not tried again, because the fence depends on their end |

**Against the handwritten migration.** `postgres-one-shard` and `postgres-handwritten` alternated twice at c20b8800, on 12 cores of a loaded machine. From expand to the cutover they took 81 and 84 s against 23 and 26 s, or 3.4 times as long, where the target is half.
The reference is not paced and verifies nothing. Its pauses were 3.4 and 3.5 s against 439 and 488 ms.

**One large shard.** `postgres-large-shard` passed once at c8f36f8b with 10 million rows, shorter waits and no control windows. It took 201 s: 86 for conversion, 88 for the copy and verification, and 22 for contract. [A later entry](postgres-migration-time.md#a-large-shard) has larger runs.
Four windows of its conversion had a write p99 of 143 to 176 ms, probably from the checkpoints' syncs, and one had 48 ms. The others had 6 to 12 ms, against 2.6 ms before.

# PostgreSQL's main job on separate machines

## The question, written before the runs

Do 64 PostgreSQL shards carry Dovetail's load through the main job, with TLS on every hop, and with the power loss of a database, a worker and the control leader?

One machine cannot answer it. 32 cores carry four shards at the full load, or 64 at a hundredth of it. They have one disk, one clock and an emulated link, and a killed process keeps its unsynced writes.

The first run is a rehearsal with four shards on 16 machines, for about 10 core-hours. It tests the scripts, real power losses and a real link. It also answers two questions that size the full run:
how many cores a database's machine and an app machine need, and whether one row of a plain table can take the 1,100 commits a second that the full load sends to the most frequent key.

## The first rehearsal

It had 3 cores per database, 6 per app machine and 2 per control node, and cost 14 core-hours. **It gave no verdict, because of two faults of the scripts.**

- The script scaled the clients down with the shards, but not their connections. A shard had 50 client connections where the full layout has 800, and the remote site needs about 170.
  Requests queued in the clients until their timeout, and each timeout closed a connection in mid-query. PgBouncer then closes the link's connection too, so cutovers waited 15 to 41 s for the link to fill again.
  I first took that for a defect of the route. The cause is inferred from the logs.
- After the database's power loss, a stale socket lock file kept PostgreSQL from starting. I then released the machines without noticing that the generators' logs had not been fetched.

It did answer the two questions of size.

| Question | Measured |
| --- | --- |
| A primary's machine at 4,840 requests/s, with its PgBouncer | 1.5 cores before the migration, and 2.2 to 2.6 of 3 during conversion. The pacer took 127 s for 780,000 rows |
| An app machine at 9,700 requests/s | 2.3 to 3.2 cores: 1.0 for the generator, and 0.4 for each PgBouncer |
| Updates of one row of a plain table, from 8 local connections | 810, 836, 1,506 and 1,998 a second on four machines |

So a database needs 4 cores, and the full layout about 680. And the most frequent key's 1,100 commits a second exceed what half of these machines can commit to one row, without twoshape.

## The second rehearsal

It repeated the first with both faults corrected and 4 cores per database, and cost 7 core-hours. **The route was overloaded before any cutover, so I ended it in conversion.**

Each app machine sent 9,700 requests/s through one front PgBouncer with TLS, which used 0.66 cores beside up to 0.5 cores of steal time on that machine. A query took 90 to 160 ms there.
The statements of a transaction then reached the server 25 to 60 ms apart, so 16 to 18 of a role's 20 backends were idle in a transaction, and all other requests queued for the rest. The servers had a third of their cores idle.
The pacer saw the pools' wait and stayed at its minimum, about 2,500 rows/s. That the front PgBouncer started this is inferred; the generators were busy too. The first rehearsal may have had the same overload.

The third rehearsal asks whether the job passes with half that load per app machine, and with 25 backends per role.

## The third rehearsal

It had four app machines and eight database machines with 4 cores each, and the code of 0df9fc79. It cost 12 core-hours.

**At the full load these machines were saturated too.** Their processors were older, without AVX-512. A primary's machine used 3.0 to 3.3 cores and lost up to 0.6 to steal time. An app machine used 2.3 to 2.9 for half of the earlier load.
Three or four shards had a standing queue at the PgBouncer beside the database. With 50 backends per role instead of 25, two recovered within 12 s and two did not.
So the second rehearsal's guess, that the front PgBouncer was the limit, was at most a part of the cause. I started again on the same machines, with half the load and half the rows: 2,420 requests/s and 390,000 rows per shard.

That run completed through contract. **P1 to P4 and P6 passed and no request failed, but P5 was violated** by writes that overlapped the cutover after a database's power loss.

| Event | Result |
| --- | --- |
| Baseline | Write p50 8.6 ms, and p99 157 ms |
| A control follower loses power during conversion | Conversion finished 61 s after expand. Its p99 stayed below the baseline's. I did not confirm that this node held a job |
| 21 cutovers | Pauses of 463 to 812 ms, of which the first was the longest. The control windows had 128 ms in the median, and 255 at worst |
| The control leader stops inside a seal, and loses power | 1,074 ms. The cutover completed at its second seal |
| A primary's machine loses power, with its PgBouncer and router | PostgreSQL recovered in 6 s, and the route followed 2 s later. That shard's writes took up to 12.6 s, and its backlog lasted for 30 s |
| A cutover 30 s after that power loss | **2,888 ms. 737 writes violated P5** |

The backlog lasted because the link's connections to the restarted PgBouncer were gone, and each pool opens one at a time (inferred). The gates let the cutover start just as that backlog ended.
Another shard's writes were then slow too, and the first generator had reported that it was 1.5 s behind its schedule. The report does not tell that delay from the product's.

In one ordinary cutover toward site A, the first shard was sealed 241 ms after the seal's commit. The source waits that long for the routers, whose transactions are crossing the link. That is half of the pause.

## The answer, and what the full run needs

**The question is open: 64 shards have not run.** `postgres-64-shards` and `postgres-local` do not meet their targets yet, and the rehearsals show that the planned layout is too small.

- A shard's full load needs more than 4 of these virtual cores at each database, probably 8. With 64 app machines that is about 1,300 cores, and at least 15 minutes.
- The most frequent key needs a machine that commits to one row 1,100 times a second. Half of the measured machines cannot.
- A cutover should wait until no pool has had a queue for some seconds. The gate `route` counts only the link's connections.

## The question of the run with 64 shards, written before it

Where does the main job's time go with all 64 shards and 50 million rows, when each database has a machine of its own? Is there a long tail, and does the pause still exceed 2 s?

One machine cannot answer it. There, 128 databases share 32 cores, so the pause measures their queue for the CPU, and no shard can be slower than another for a reason of its own.
The machine time that is left pays for about 360 cores for 20 minutes. That allows all shards and rows, but only two cores for a database, and so 15% of Dovetail's load.
The other choice was 16 shards at the full load. `postgres-local` already shows that load on a shard, whereas nothing has shown 64 shards coordinated across machines.

[That run failed](postgres-where-the-time-goes.md), because two cores left the slowest machines no slack.

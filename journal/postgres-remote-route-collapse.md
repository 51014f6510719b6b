# Why `postgres-64-shards` collapsed on busy hosts

**Problem.** Three runs on hosts with 6 to 19% steal time had [pauses of 4, 14 and 127 s](postgres-pause-profile.md#at-full-size), and their logs were lost. So this entry reproduces the symptom, and cannot prove that those runs had the same cause.

**Result.** The long waits do not stem from a paused pool. With the primary at the remote site, stalls multiply the time for which a request holds its pooled connections. The fixed pools then serve less than the load, and the queue grows without any cutover.
A cutover only starts that state, and the report counts the wait of each write that overlaps its window as a pause. **The cause is not removed.**

## Method

Each run has the load and pools per shard of `postgres-64-shards`, a 30 ms link and PgBouncer 1.18. The product is 3b725d99, in the last rows with the [common pause](postgres-pools-pause-together.md).
A stall stops a process with `SIGSTOP` for a random time of up to 300 ms. Steal time also stops the clients and the emulated link, so the runs with 19% stall the generator too, from the first cutover on. That models steal time, and is harsher than the target of 15%.

| Shards; cores | Fault | Result |
| --- | --- | --- |
| 32; 16 | 15% stalls | 16 seals for 9 cutovers, and a worst pause of 2,574 ms. Its shards shared a server that stalled repeatedly |
| 32; 8 | 15% stalls | 7 of 8 seals aborted, because the router acknowledged late |
| 16; 8 | A router, a PgBouncer, a server or all control nodes freeze for 3 s inside a cutover, ten times | Each time writes resumed within 1.9 s of the freeze's end |
| 64; 16 | 19% stalls | At site b, the route served 3,048, 2,985 and 2,870 of 3,200 requests/s in three successive minutes. The front PgBouncer had 507, 622 and 883 waiting clients |
| 32; 8 | 19% stalls | **A pause of 14.5 s,** although the last pool resumed 0.8 s after the seal. Later writes waited for up to 57 s |
| 32; 8 | The same | **A pause of 34.3 s,** and later waits of up to 55 s |

In the last two runs, the worst shard had the hottest key, as in the lost runs' shard 46. That key's writes came at 10.5 a second, and were served at 6.8.
The queue ended only with the load, just before the clients' timeout of 60 s would have failed requests.

## The mechanism

These figures are from PgBouncer's statistics with 64 shards. Its time per transaction includes the wait for a connection, which is subtracted here.

| | A backend is held for | A front connection is held for | Busy front connections |
| --- | --- | --- | --- |
| A quiet host, without cutovers | 3.6 ms | The link's 30 ms more, at least | |
| 19% stalls | 29 to 32 ms | 210 to 240 ms | 640 to 740 |

A request holds its front connection while either PgBouncer, the link or the server stalls, and while it waits for a backend. Inside a transaction, the client's stalls count too.
A pool of 10 then serves about 45 requests/s. Four fifths of the clients have one role, which sends 40 a second to the mean shard, and about twice that to the hottest. That role has 640 front connections in all.

| Change during the stalls, one run each | Result |
| --- | --- |
| `reserve_pool_size = 20` with `reserve_pool_timeout = 1` | The median shard's longest wait fell from 9 to 2.5 s. The hottest key was served at 8.5 a second, so its queue still grew. Most of a queue is inside the clients, where PgBouncer cannot see it |
| 10 backends per role instead of 2 | The waiting clients beside the databases fell from 60 to under 1. The front pools kept 150 to 210, and the hottest shard did not recover |

Larger pools at both ends together were not tried, so the hottest row's lock is not excluded as the next limit.

## Wrong guesses

- **A saturated PgBouncer.** With 64 shards the front one ran for 22 to 30% of the time, and waited for a core for 21 to 54%. That wait adds to each request's time, but the thread was never fully busy.
- **A pool that stays paused until `query_wait_timeout`.** Every pool resumed, also after a freeze that outlasted the console's timeout.
- **Retried SYN packets,** whose delays add up to 127 s. No listen queue overflowed in the three runs whose counter was read.

## What stands in the way

The pools' sizes are the operator's, and the router must not exceed them, because the servers' `max_connections` depends on them. Small pools shorten every pause, which is why the scenario has two backends per role.
The gate `route` checks the link pool against the quiet round trip, and holds further seals once clients queue. It cannot foresee a stall, and it also holds the rollback that would end the queue, unless that has `--force`.

# A router's pools pause together

**Problem.** In a quiet run of `postgres-64-shards` at 3b725d99, the median pause was 793 ms. The router paused its 64 pools in two to four groups, as their seals' events arrived.
The table has the medians of that run's 21 cutovers, in ms from the leader's proposal of the seal.

| To site | First `PAUSE` | Last `PAUSE` | Last acknowledgement | Decision | Last `RESUME` |
| --- | --- | --- | --- | --- | --- |
| b | 79 | 159 | 270 | 343 | 463, beside the database |
| a | 68 | 137 | 338 | 392 | 564 |

Towards site b a transaction takes about 3 ms, and yet the median pool was idle only 74 to 142 ms after its event. Each group cost about ten console round trips, and the first group's exiting backends took the cores from the later ones.
No pool resumes before the last shard has drained, so the first group's clients gained nothing by pausing early.

## Options

| Option | Result |
| --- | --- |
| **Wait up to 200 ms for the other shards' events, and pause all pools in one packet** | Chosen. The pause starts later, and the events' spread lies before it |
| Pause every pool at the first event | Not built. The spread would stay inside the pause. A shard whose seal never arrives would also need a timeout, and two more versions per epoch in the routers' shared file |
| The same wait beside the target | Not built. That pause holds no client, and waiting would move the first shards' stream restarts into the write pause |
| **Restore `max_db_connections` after the acknowledgements,** or 50 ms after `PAUSE` | Chosen. Its two round trips lay between the first and the second poll for idle pools |
| Send `SHOW DATABASES` and `SHOW POOLS` in one packet | Not built. It would save one of the three round trips that follow `PAUSE` |
| No limit on connections before `PAUSE` | Rejected. A pool grows just when its server is slow, and an [interrupted login](pgbouncer-interrupted-login.md) fails queries |

An abort ends the wait at once, so that it delays no `RESUME`.

**A wrong guess** was that the limit of one connection makes two roles evict each other's connections, so that a pool always has a login in progress. PgBouncer's source allows it, but its log had no eviction in 16 seals.

## Measurement

Sixteen shards with the load and pools per shard of `postgres-64-shards`, 8 reserved cores of a busy machine, PgBouncer 1.18 and a 30 ms link. Each run has six cutovers, and they ran in this order. The two changes were not timed apart.
The new build is 3b725d99 with these changes and the longer timeout below. Times are in ms.

| Build | First `PAUSE` to last `RESUME`, median: to b; to a | Median pause | Worst pause | Steal time |
| --- | --- | --- | --- | --- |
| New | 341; 407 | 515 | 634 | 0.1% |
| Old | 382; 531 | 698 | 891 | 2.1% |
| New | 359; 463 | The run's time limit ended it before its report | | |

The old build's run had the most steal time, so the pauses overstate the gain. Each new run paused all pools within 1 ms in the median cutover, against 43 to 49 ms.

## The wait for routers

Four runs of 3b725d99 with stalled processes or too few cores had 39 seals, of which 22 aborted. In 21, a router had not acknowledged in time: 16 times in 400 ms at the front, and 5 times in 300 ms beside the target.
A router may give transactions across the link 220 ms, so a `PAUSE` that came 170 ms late aborted the attempt. The timeouts are now 600 and 450 ms. That covers the new wait, and leaves 200 ms of the drain timeout for the rest of the seal.
The cost is that an attempt with a dead router pauses the other routers' clients for 200 ms longer.

## The gate after a pause

**Found by** an independent tester: an automatic retry sealed while 576 writes still waited from the aborted attempt.

The gate `route` already held a cutover for a queue that had lasted a second. But that needs two or three samples and a report, so it took up to 3 s, and a retry may seal after 2 s.
A pool now counts as queued from its pause until a sample shows no client that has waited for 100 ms. The gate is thus closed until there is evidence, also while PgBouncer is too slow to answer.
Samples and reports come once a second, so this adds little to the 2 s between two seals. A queue inside the clients stays invisible, and `--force` passes the gate.
With a PgBouncer that ran for a quarter of the time, the tester's case then had five seals, and no write waited through two. None of those attempts completed.

**Tests.** `PauseBatchTest`, `PoolRouteIT.poolPausesOnlyAfterItsDelayIfAnotherShardAnnouncesNoSeal` and `PoolerIT.queueOfAPauseIsABacklogUntilItsClientsAreServed`.

## What stands in the way

- **Towards site b,** 50 to 70 ms pass between `PAUSE` and the first acknowledgement, while the backends exit. The seal and the drain then take 100 to 160 ms, and the opening 130 to 170 ms. New backends add 170 to 280 ms for the slowest write.
- **Towards site a,** the last pool was idle 160 to 230 ms after `PAUSE`. A transaction needs 90 ms, and one that waits for another's row lock needs more.
- **A router cannot tell a long transaction from a request that is stuck on the link.** If the PgBouncer beside the source stalls, the front router acknowledges after its 220 ms, and those requests fail.
  They keep their front connections until that PgBouncer refuses them, which takes one priming login each, and the shard's pool at the new site has no room meanwhile. A freeze of 3 s thus paused writes for 3,959 ms, with 127 repeated requests in the whole run.
  Waiting longer would lengthen every pause of an application with long transactions. `KILL` of the link pool would hide the outcome of commits whose answer is on its way.
  The source could tell the two apart, by comparing a count in the acknowledgement with its own sessions. That was not built.
- **Pools resume in groups on the way back,** as their databases open, and each later group's console commands wait behind the first one's logins. With 32 shards, SCRAM and a load average over 100, the last pool resumed 205 to 543 ms after the first.
- **Two routers can lose an update of their file** between one's write and its `RELOAD`, as an independent tester found. `RESUME` is in the same packet, so the pool leads to the closed site until the router's check. That is not fixed.
- **`postgres-local`** has one shard per router, so the common pause gains nothing there. Its cost is [the exit and start of 72 backends per shard](postgres-pause-profile.md#one-busy-shard).

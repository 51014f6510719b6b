# Many PostgreSQL shards on few cores

**Problem.** `postgres-64-shards` did not complete. From dual-shape on, the servers used 20 to 25 cores where the clients needed 1.5. Pauses were 6 to 37 s, and most seals aborted.

**Method.** Unless marked, a figure is from one run of 16 shards on 2 + 2 servers and 8 cores, which is the full scenario's share per shard. Other work used the same disk.
The tools were each process's CPU time, `pg_stat_statements`, `perf`, wait events, and a log of one shard's statements.

## Causes

Each cutover cost about 2 s of CPU time per shard, and opened about 24 of the driver's sessions per shard. The query with the most time was a new session's first one.

| Cause | Change |
| --- | --- |
| A step that had waited 100 ms opened a session. A busy server thus got one per waiting step, each with cold caches | The wait now counts from the start of the last lease. Inspections run in turn on a session of their own |
| Six jobs each opened a session to find that they had no work | They share one session for that |
| An epoch changed five inputs in turn, and every step depended on the stream's state | Steps wait until both sites have the epoch. The probe has a second hash, which only the move's steps use |
| **The control leader follows each cutover after 0.6 s.** The new term restarted every controller while the clients were still logging in | Its steps wait 0.5 s, and shards that share a host start 60 ms apart |
| Each term ran `ALTER SUBSCRIPTION ... CONNECTION`. That made every standby database of the server audit its stream | The control row has a salted digest of the connection string |
| Each term compared the two catalogs again | Both databases record the pair of hashes that was found equal, as the seal already required of the primary |
| A requested inspection waited for the break after an earlier one, which had preceded the term's first heartbeat | It starts at once, and the first one waits for the heartbeat |
| The scenario's pools had 20 backends per shard for 50 requests/s. Each must exit at the seal, and its successor is cold | The scenario now has 2 per role. This changes the benchmark's configuration, not the product |

| State, cumulative | Cutovers | Worst and median pause, ms | One cutover's command, s |
| --- | --- | --- | --- |
| Before | 6 | 2,732; 1,249 | 6 to 15 |
| Shared sessions and fewer repeats (94087f11) | 5 | 1,346; 1,084 | 5 to 10 |
| No audit, and a delayed term (6498d26a) | 4 | 1,843; 727 | 6 to 9 |
| Shards in turn, one comparison, and a new router (026565a2) | 4 | 1,320; 891 | 7 to 9 |
| Pools of 2 | 6 | 839; 661 | 7 to 8 |
| Prompt inspections (c176fbcc) | 5 | 840; 798 | 3 to 7 |

Runs of one state differed by as much as neighboring rows do. Only the first change, the pool size and the last row's command time stand out from that.

## At full size

Each row is one run of `postgres-64-shards` on 32 otherwise idle virtual cores, with PgBouncer 1.18.

| Commit | Pools | Result |
| --- | --- | --- |
| 6498d26a | 10 | Sixteen cutovers paused for 1.3 to 2.2 s, one of them for 7.6 s. In the next, site B stopped accepting the leader's logins, and 129,264 requests failed. The host took 10% of the cores' time. **The cause was not found** |
| 6f433d7e | 2 | It completed through contract, with no violation and no failed request. The 21 pauses were 965 to 1,568 ms, with a median of 1,193. One seal was repeated. The control windows' worst write took 156 ms |

In the second run the handover followed the seal by 320 to 470 ms, so most of a pause comes after the decision. That is about twice as long as with 16 shards on 8 cores.
One PgBouncer per tier, one router and one leader now serve four times the shards. That is the likely reason, but the full size was not profiled.
The servers used 8 cores in the control windows, and 12 to 18 during the phases and cutovers. In the worst window of the table change, the write p99 was 1.9 s.

After the first run, a step that fails slowly also rests for twice its duration. No run has shown whether that prevents the collapse.

## The bottleneck

With pools of 10, `perf` attributed about 250 ms of CPU time per shard to one pause:

| Part | ms per shard |
| --- | --- |
| The applications' new backends: login and first statements | 75 |
| The seal, the drain, the opening and the polls, in the servers | 70 |
| Two apply workers and two WAL senders, which restart when each site changes its publication | 60 |
| Control nodes, routers and the generator | 40 |

For 64 shards that is 16 s, or 500 ms of 32 cores. So the target of 500 ms needs either more cores or fewer new processes. Both kinds of restart belong to a safety rule:
a closed database has no application session, and an open one receives only heartbeats.

## Rejected, and wrong guesses

| Option | Reason |
| --- | --- |
| Moving the control voters later, or not between quick cutovers | The command promises that the old site can be switched off when it returns. It would also only move the cost out of the measured window |
| A limit on concurrent statements per server | 16 servers share this machine, so no useful limit binds. Remote statements would hold a slot for the round trip |
| Controllers that outlive a term | It would remove the other half of the logins. Every fence names the term, so it was left for later |

- Logical decoding of 8 databases' WAL by each sender was a suspect. The senders took 0.02 cores per shard.
- A lull of 250 ms after many handovers looked like PgBouncer waiting for the file system. Sampling showed no such wait. The benchmark's one link thread was runnable for up to 440 ms at a time, so the emulated link adds to these pauses.

## Idle shards

With 1 write and 1 read per second over all 16 shards, a shard in read-flip took 0.09 cores: 0.045 in the six control nodes, and 0.047 in the servers. It had 7 of the driver's sessions at its two sites together.
**The target of 0.02 cores is still missed.** The polls that [the controller's entry](postgres-shard-controller.md) lists are unchanged.

## Three further runs

At 0bd77905 the unchanged scenario had worst pauses of 2,305, 2,008 and 1,283 ms, and 13, 2 and 0 violations of P5. No request failed.
The machine waited 267, 194 and 11 s for its host's cores, so the pause follows the CPU time that is left. Three runs do not prove that cause.

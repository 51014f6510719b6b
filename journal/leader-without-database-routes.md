# A control leader that could not reach the databases kept leading

**Problem.** Raft chooses a leader by its links to other control nodes. In a fault test, only the leader's routes to the databases were dropped at a seal. Both sites stayed closed for the 30 s observed, and writes resumed 2.3 s after that node was killed.

**Decision.** `AccessMonitor` moves leadership, on demand. Terms already fence the former leader, so a wrong move costs only time.

1. The leader starts a round when a database has had no status, or a primary or a sealed source's target has lacked the current epoch, for 500 ms ([now 300 ms without progress](postgres-pause-profile.md#many-shards)). It opens a new connection itself, so a lock wait or a stale socket moves nothing.
2. If that fails, it asks the other nodes to try the same databases. A voter that reaches one of them probes all databases, and offers the result.
3. The leader probes again, and transfers if the offer is still strictly better: fewer unreachable primaries, then fewer in all.

**Why it does not flap.** The order is strict, so fixed faults allow no cycle. The second probe excludes a database that restarted between the leader's probe and the voter's. If leading itself makes probes fail, as under overload, a cooldown of 30 s allows each voter one transfer in that time.
All three probes have the same timeout. It doubles from 400 ms to 4 s, so that a slow link is eventually measured, and a dead database is probed rarely.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Followers probe all the time | With 64 shards, each follower would hold 128 connections. It would save the voter's login, a small part of the delay |
| The leader steps down without asking | With a database that is down, leadership would rotate for as long, and each term restarts work |
| A longer timeout for the voter than for the leader | A slow database would fail each leader's probe and pass each voter's |
| Followers relay the leader's SQL | A second path for every command, for a rare fault |

**Result.** In one run of the same fault test, a site accepted a write 2.8 s after the routes were dropped.

**Limit.** Learners cannot lead, so a cutover still waits if no voter reaches the databases. A learner that is asked does [confirm a restarted primary](postgres-restart-without-leader.md).

**Tests.** `AccessMonitorTest` on the simulated runtime, and `PostgresOutagesIT.leaderThatCannotConnectHandsLeadershipToAVoterThatCan`.

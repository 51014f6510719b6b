# A router that could not log in at one site kept its pool paused

**Found by** an independent tester of 0.4.0.

**Symptom.** The router's password file lacked site b. Every gate was open, and the cutover succeeded. The router paused its pool at the seal, never saw site b open, and its clients hung. Status named no problem.

**Cause.** A router only logged that a session had failed, and a pause ended only with a new route.

**Fix.**

- Each report to one database names a failure at the other. The gate `route` and status show it. If the router reaches only the standby, the `catalog` gate reads it there.
- Every pause expires: after 5 s if the router cannot follow one of the shard's databases, and otherwise after 30 s. That includes a pause that the router finds at its start.
- PgBouncer 1.18 keeps queued clients waiting when their server refuses the login. So the router sends `KILL` to such a pool once a client has waited for 5 s without any server connection.
- At `SIGTERM`, a router follows a running cutover for up to 5 s, and then resumes what is still paused.

**Wrong guess.** The first version forgot an inherited pause once it had resumed the pool, so the queued clients still hung. The table-driven test showed that.

**A regression.** An independent test found that such a router also held the gate beside a healthy second one, because both write one row. Its report now replaces a healthy one only once that is 1.5 s old (`RouterFaultsIT.routerThatCannotFollowASiteKeepsTheRecentReportOfAnother`).

**Rejected, by reasoning.** An expiry that raises the version in the pool file: a former primary can report the handover's epoch while closed, so the expired line would tie with the real one.
One timeout of 5 s: while both sites answer that they are closed, errors serve a client no better than a wait.

**Cost.** A cutover that takes over 30 s now fails the waiting clients.

**Open.** A sole router that is killed in a pause leaves it, because PgBouncer has no timeout for `PAUSE`, and keeps it when the console disconnects. Its `query_wait_timeout` ends each client's wait (`PoolerIT.poolResumesIfItsOnlyRouterStopsInAPause`).
The temporary `max_db_connections = 1` also makes PgBouncer close the idle connections of another database's roles while that database has a queue (`PoolerIT.pauseKeepsTheConnectionsOfOtherDatabases`). A limit in the pool's own line would need [two more `RELOAD`s](pgbouncer-interrupted-login.md), so no fix was tried.

**Tests.** `RouterFaultsIT`, and `PoolerIT.pauseEndsAfterItsTimeoutAndRestoresTheSettings`. `RouterFaultsIT` calls the method of the shutdown hook. In one manual run, a sole router got `SIGTERM` inside the pause, and no request failed.

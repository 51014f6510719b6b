# Clients got errors after RESUME

**Problem.** `PAUSE` closes a server connection that is logging in, and PgBouncer marks the pool's last login as failed. After `RESUME`, it refuses each new query until a login succeeds, which takes 130 ms across a 30 ms link.
With `min_pool_size`, two runs of six cutovers had 17 and 35 errors. In PgBouncer's source, the minimum also starts logins in a paused pool, which are closed at once.

**Only a successful login clears the mark,** and none can finish in a paused pool. So the mark must be avoided.

**Decision.** Before `PAUSE`, the router sets `max_db_connections = 1`, so that a pool with a connection starts no login, and waits up to 150 ms for the running ones. `min_pool_size` is 0 during the pause. The seal's wait for routers, 200 ms, is unchanged.

**Rejected, from the source of 1.18.**

| Option | Why not |
| --- | --- |
| `pool_size=1 min_pool_size=0` in the pool's line | It affects no other database, and was the first design. But it needs two more `RELOAD`s, and with server TLS each one ends all logins |
| Only wait for `sv_login = 0` | A growing pool starts the next login as the last one ends |
| `SET default_pool_size = 1` | PgBouncer would close other databases' idle connections |
| `SUSPEND` until the first login has finished | It stops every pool, and drops clients after `suspend_timeout` |

**Open.** PgBouncer starts a login for a client that connects after `RELOAD` has changed its pool's address. It does so in a paused pool too, whatever the limits.
The router sends `RESUME` two commands after `RELOAD`. A design that reloads early in the pause would widen this window.
A login that outlasts the 150 ms is still interrupted (`loginThatOutlastsTheWaitFailsNoQueryAfterThePause`, an expected failure).

**Later: both were closed,** with the [second tier](postgres-two-tiers.md).

- The router sends `RELOAD` and every `RESUME` in one packet. PgBouncer handles a packet's commands in one turn of its event loop, so no client falls between them.
  pgJDBC flushes after each simple query, so `QueryStream` writes to its stream. With separate packets, `clientsThatLogInDuringSwitchesFailNoQuery` fails; with one, it passes.
  The price is that a failed `RELOAD` resumes the pool for one console round trip, before the router pauses it again.
- The router no longer pauses a pool that has a login in progress. It withholds its acknowledgement instead, and the seal aborts if the login takes too long.
- The shards of a cutover share one `RELOAD` if they open within 50 ms, so with TLS one shard's switch no longer interrupts another's login.

A pool with no server connection can still start a login between the router's last check and its `PAUSE`, because the limit of 1 is not reached. So can a cancel request. Both were read in the source, and not seen.

**Tests.** `PoolerIT.loginInProgressAtThePauseFailsNoQueryAfterIt` and `poolMinimumStartsNoLoginInAPauseAndReturnsAfterIt` hold the first login at the target, so the error is deterministic.

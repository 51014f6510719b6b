# The router did not pause after a restart of PgBouncer

**Found by** an independent test of the PostgreSQL move.

**Symptom.** The next cutover gave the clients errors.

**Cause.** `PAUSE` was sent once, on a connection from before the restart.

**Fix.** It is sent again on a new connection.

**Test.** `PoolRouteIT.poolPausesAfterARestartOfPgBouncer`.

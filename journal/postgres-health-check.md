# A health check for clients without PgBouncer

**Problem.** libpq with several hosts stops at the first site that refuses the login, so such a client never finds the primary after a cutover.

| Option | Result |
| --- | --- |
| Let applications log in at the closed site, read-only | Both libpq and JDBC then found the primary in a prototype. It needs a fence by schema `USAGE`, which gave stale reads and accepted some writes |
| HAProxy's `pgsql-check` | It ends at the authentication request, before PostgreSQL checks `CONNECT`. Not built |
| An endpoint of the control nodes | A node that is cut off would answer from an old epoch, and clients would depend on the control plane. Not built |
| A process that follows both databases | Chosen |

`twoshape health-check` listens for each database's notification, and also polls twice a second. A request causes no query, so the number of load balancers does not matter.
A restored copy of the old primary still says that it serves. The process therefore remembers the highest epoch at which the other site served. If it starts while that site is down, it can report the copy, whose fence then refuses writes.

**Tests.** `HealthCheckIT`. The manual's configuration also ran with HAProxy 2.6.12 and `psql`, through a cutover and its rollback.

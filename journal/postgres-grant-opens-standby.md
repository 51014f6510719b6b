# A new CONNECT grant opened the standby

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** A role was provisioned at both sites, with `GRANT CONNECT`. The standby accepted it indefinitely, and 103 of 200 reads there were stale.

**Cause.** `CONNECT` was revoked once.

**Fix.** `StandbyGuard` checks the grants and sessions five times a second.

**Test.** `MoveStreamIT.targetIsClosedFromTheStartAndAfterANewGrant`.

**Open.** The role can connect until the next check, and while no control leader runs (`MoveKnownIssuesIT.newGrantNeverOpensTheStandby`).

**Failed attempts,** on version 18. `CONNECTION LIMIT 0` refused the driver too. A missing library in the database's `local_preload_libraries`, with an exception for the driver's role, refused the granted role and superusers.
But `pg_dumpall` and `vacuumdb --all` then failed on that whole server, and a connection option bypassed it. Losing a server's backups in every move is worse than this bug.
A login trigger and `pg_hba.conf` need a superuser, and no event trigger fires for a grant on a database.

**Further attempts,** in plain SQL on version 18.6, each followed by a grant to the application:

| Second fence | Result |
| --- | --- |
| A database default of 1 ms for `statement_timeout`, `transaction_timeout` or `idle_session_timeout` | 96, 99 and 100 of 100 reads succeeded |
| The driver's role owns the standby | It stopped the former owner's grant, but not a superuser's |
| An open transaction holds the database's catalog row | The grant waited, but so did the creation of a slot. It also ends with its control node |
| `CONNECTION LIMIT 0`, while the driver connects as a WAL sender | The application was refused, and the driver's query and `pg_dump` ran. But a WAL sender refuses the extended protocol |

The last one is a true fence, so this is no limit of PostgreSQL. It was not built: each of a shard's 15 sessions would need a WAL sender, against a default of 10 per server, and every driver statement the simple protocol.
It would also lock out each operator who is no superuser, as on every managed service.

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

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

# SQL writes carry no epoch or request id (open)

**Found by** a review of the project's documented limits.

**Symptom.** A client whose connection a seal ends during `COMMIT` does not know the outcome. A superuser, or the driver's role, can read stale rows at the standby.

**Cause.** Applications speak plain SQL to the database. PostgreSQL exempts superusers from `CONNECT`, and has no trigger on reads.

**Fix.** In part. A seal now [lets commits finish](postgres-seal-interrupts-commit.md). An application's role that is a superuser at the target only is now refused, and a session of a dropped role is ended. The `catalog` gate already named a connected superuser.

**Test.** `MoveKnownIssuesIT.standbyRefusesASuperusersReads` is expected to fail.

**Why the rest has no fix.** A retried statement is identical to a new one, so only the client can supply a key; it can also ask `pg_xact_status` at the same server.
`ALLOW_CONNECTIONS false` refuses superusers, but also the driver and the stream, and with them the rollback. Refusing every server that has a superuser would refuse all.
A setting that fails every other session's start [was tried](postgres-grant-opens-standby.md).

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

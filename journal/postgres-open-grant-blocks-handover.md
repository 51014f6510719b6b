# An open `GRANT` on the target database kept both sites closed

**Found by.** An independent tester.

**Symptom.** The handover committed, and writes paused until the owner ended a transaction in another database.

**Cause.** PostgreSQL takes no object lock to change `pg_database`. The second writer waits without a timeout, and then fails with `tuple concurrently updated`. The target changed that row only after the decision.

**Fix.** `twoshape.lock_grants` makes a change without effect under a 100 ms timeout. The source runs it before it revokes, and the target in its drain, so a conflict aborts the cutover and names the process. A transaction that begins after the drain is terminated.
Reading the row's `xmax` alone was rejected: it shows no lock for a change inside a released savepoint. Such a transaction, or a superuser's, that begins between the drain and the handover still holds the target, and status names the cause.

**Test.** `OpenGrantIT`.

**Open.** `grantThatCannotBeTerminatedDoesNotKeepTheTargetClosed` shows both remaining cases. These options were rejected by reasoning:

- One transaction that holds the row from the drain to the opening. A frozen leader would then hold it, and the superuser's statement would fail.
- An opening that changes a role's members instead of the row. It needs `CREATEROLE`, and `PUBLIC` cannot be a member.

The reverse, a `GRANT CONNECT` that opens the standby until the next check, also remains. A database default that fails each login, such as a missing `local_preload_libraries`, would stop superusers too, and the driver cannot exempt them.

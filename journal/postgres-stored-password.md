# A subscription stores the other site's password (open)

**Found by** a review of the project's documented limits.

**Symptom.** During a move, a superuser or a physical backup of one site has the driver's password for the other.

**Cause.** PostgreSQL requires the password in the connection string of a subscription whose owner is no superuser.

**Failed attempts,** on version 18. With `passfile` it answered `Non-superusers must provide a password in the connection string`, and `password_required = false` is for superusers only.

**Test.** `MoveKnownIssuesIT.noSubscriptionStoresAPassword` is expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

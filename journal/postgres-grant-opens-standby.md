# A new CONNECT grant opened the standby

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** A role was provisioned at both sites, with `GRANT CONNECT`. The standby accepted it indefinitely, and 103 of 200 reads there were stale.

**Cause.** `CONNECT` was revoked once.

**Fix.** `StandbyGuard` checks the grants and sessions five times a second.

**Test.** `MoveStreamIT.targetIsClosedFromTheStartAndAfterANewGrant`.

**Open.** The role can connect until the next check, and while no control leader runs (`MoveKnownIssuesIT.newGrantNeverOpensTheStandby`).
`CONNECTION LIMIT 0` would also refuse the driver, and a login trigger needs a superuser.

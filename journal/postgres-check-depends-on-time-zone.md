# A check on the current date stops the stream

**Found by** an independent test of the [fix for time-dependent checks](postgres-time-dependent-check-stops-copy.md).

**Symptom.** With `CHECK (paid_on <= current_date)`, a client east of the servers inserted its own date after its midnight. The stream stopped, which holds a cutover and retains WAL until the servers' midnight. Status reports it, and no row is lost.

**Cause.** The apply worker evaluates the check in its own time zone. The stream does not carry the client's.

**Open.** Drop the constraint for the move, or give clients the servers' time zone.
No single zone of the apply worker suits every check and client. A standby without such checks would need DDL inside each cutover's pause. That was not tried.

**Test.** `MoveKnownIssuesIT.rowThatPassesACheckOnlyInTheClientsTimeZoneReachesTheStandby`.

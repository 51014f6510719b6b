# The standby answered reads during its copy

**Found by** an independent test of the PostgreSQL move.

**Symptom.** A session that connected to the empty target, as a multi-host JDBC URL does, counted 0 rows until its table was copied.

**Cause.** `CONNECT` was revoked only with the schema's restore, and sessions were ended only after the copy.

**Fix.** `StandbyGuard` creates the driver's schema in the empty target, revokes `CONNECT` and ends its sessions. The first epoch of a move is active only after that attempt.

**Test.** `MoveStreamIT.targetIsClosedFromTheStartAndAfterANewGrant`.

**Cost.** A target stays closed after a rollback, even if its copy never began.

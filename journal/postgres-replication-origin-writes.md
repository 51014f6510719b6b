# Writes under a replication origin never reached the target

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** A row that an ingestion service inserted after the verification was missing after the cutover.

**Cause.** `origin = none` filters every origin, not only the other site's.

**Fix.** An origin that belongs to no subscription blocks `plan check` and the cutover.

**Test.** `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

**Cost.** Origins belong to a server, so one that only another database uses blocks the move too.

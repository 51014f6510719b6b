# A table partitioned by the hash of an enum was never copied

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** The copy failed without end on a partition constraint.

**Cause.** An enum's hash depends on its labels' ids, which differ between servers.

**Fix.** `plan check` refuses such a table.

**Test.** `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

# DDL just before a seal passed the catalog gate

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** DDL that committed after the gate's last reading was reverted by the cutover.

**Cause.** The seal checked only the names and types of columns again.

**Fix.** `hash_catalog` covers the version of every relevant catalog row. The primary stores the two sites' hashes when they were compared equal, and a cutover drains only with both.
The hash ignores temporary tables, `TRUNCATE` and `VACUUM`.

**Test.** `MoveCatalogIT.ddlAtEitherSiteStopsASealThatTheGatesHaveAllowed` and `CatalogComparisonIT.routineStatementsKeepTheHash`.

**Cost.** Each site scans its catalog inside the write pause. DDL or a role change in the second before a seal aborts it, and it is tried again.

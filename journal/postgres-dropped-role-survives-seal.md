# A session of a dropped role survived the seal

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** It read stale rows at the old site, and `nextval` gave one value at both.

**Cause.** The seal joined sessions with `pg_roles`.

**Fix.** It ends every session whose role is not known to be a superuser or the driver's.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

# The primary kept a CONNECT grant to the driver's role

**Found by** an independent test of the PostgreSQL move.

**Symptom.** The grant stayed after a detach or a rollback.

**Cause.** A seal adds it, and nothing removed it.

**Fix.** Opening revokes it, unless the role had it before or could not connect without it.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly` compares the whole list of grants.

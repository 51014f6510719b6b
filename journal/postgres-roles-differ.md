# Roles and settings differed after a cutover

**Found by** an independent test of the PostgreSQL move.

**Symptom.** `plan check` passed although the target lacked a member of `pg_read_all_data`, `BYPASSRLS`, a custom setting and `CREATE` on the database. Queries then returned no rows.

**Cause.** Only roles with a dependency in the database counted, without their attributes or custom settings.

**Fix.** A role also counts if it can connect and has access through `PUBLIC` or `pg_read_all_data` or `pg_write_all_data`. Its attributes, memberships and settings must be equal, in both directions.
No message quotes a role's setting. The copy carries the database's own grants.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

**Rejected.** Requiring every login role. On a shared server, that includes the roles of all other databases.
The first fix counted every predefined role, so a monitoring role that only the target had would have blocked the rollback.
An independent test of the fix found the same for a backup role, so a rollback now requires only the roles that a grant names.

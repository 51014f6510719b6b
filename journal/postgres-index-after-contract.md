# After contract, the owner could not create an index

**Found by:** an independent test of the fix for [hidden tables](postgres-hidden-tables.md).

**Symptom:** `CREATE INDEX` and `ADD UNIQUE` failed with "permission denied for schema t_v2". They work in 0.2.0.

**Cause:** That fix revoked `CREATE` on the shape's schema, and PostgreSQL has one privilege for tables and indexes.

**Fix:** Contract grants it to the owner, and creates a domain there for the name of each other table and sequence. A type makes `CREATE TABLE IF NOT EXISTS` fail, and the lookup of a relation skips it.

**Test:** `ShapeNamesIT.ownerCreatesIndexesAfterContractAndCannotHideAnotherTable`, which also moves the table back, and `tableWhoseNameIsReservedMigrates`.

**Costs and alternatives:**

- It caused two regressions, with [many tables](postgres-contract-lock-table.md) and with [shared names](postgres-reserved-name-casts.md).
- Until the table moves back, dropping another table needs `CASCADE`, and a new SQL function that returns its rows needs the qualified type. A table that is created after contract is not reserved.
- Not tried: a type without that dependency would break queries with `NULL::customers`, a view would break `TRUNCATE` and `COPY`, and an event trigger needs a superuser.
- `SET SCHEMA public` still needs `DROP VIEW` first. Only a relation in `public` ends [a straggler's lookup](postgres-straggler-other-table.md), and a schema cannot have two relations of one name.

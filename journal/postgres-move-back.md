# Moving a contracted table back took more than SET SCHEMA

**Found by:** a comparison of the promises of 0.2.0 with the fixes for [stragglers](postgres-straggler-other-table.md) and [hidden tables](postgres-index-after-contract.md).

**Symptom:** `ALTER TABLE t_v2.t SET SCHEMA public` fails, and until the table is back, the reserved names make some DDL fail.

**Partial fix:** `CALL twoshape.move_table_back('t_v2.t')` moves the table and its partitions, and drops the views, the domains and the schemas of all its contracts. Each view's comment names that statement.

**Test:** `ShapeNamesIT.oneStatementMovesAPartitionedTableBackAfterTwoMigrations`. `ShapeKnownIssuesIT` has the expected failures.

**Why the view stays:** `SET SCHEMA public` and `CREATE TABLE public.t` need the same two things, `CREATE` on the schema and a free name.
So whenever the first works, a straggler in the owner's role can create a second table, and its acknowledged writes are lost. Only an event trigger could tell them apart, and that needs a superuser.

**Why the domains stay:** After contract the table's schema is first in the `search_path`, and `CREATE INDEX` needs `CREATE` there.
Then only a relation or a type named `customers` in that schema stops `CREATE TABLE IF NOT EXISTS customers` from hiding the real table. A relation would hide it too. A type hides its row type, so it must be a domain over that, which depends on the table.
Without the domains, a tool that creates its tables if they are missing would silently replace them by empty ones. That is worse than DDL that fails with an error.

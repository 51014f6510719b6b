# Contract in place, and a separate cleanup

## Problem

Contract moved the table into the view's schema and left a failing view under its name. That refused every straggler, but the schema that is first in the
new version's `search_path` then had to accept `CREATE`, for indexes. The owner's `CREATE TABLE IF NOT EXISTS invoices` could create a second, empty table
there that hid `public.invoices`. Reserving every other name with a domain covered only the tables that existed at contract, and caused four more known
issues, each with an expected-failure test. About ten entries of this journal are patches for the move: `postgres-hidden-tables.md`,
`postgres-reserved-name-casts.md`, `postgres-move-back*.md` and `postgres-contract-breaks-schema-users.md` among them.

## Decision

Retire the columns' names, not the table's name. Contract renames the old columns to `twoshape_retired_*`, and keeps the view. Cleanup drops both later.
The view's schema never accepts `CREATE`, so nothing can be hidden and nothing is reserved.

| Option | Result |
| --- | --- |
| Drop the old columns at contract | A prototype showed that `INSERT INTO t VALUES (2, 7)` then fills another column without an error. So cleanup is a step of its own |
| Refuse only an insert that gives a retired column a value | Not built. An old insert that relies on the old column's default, or passes null by position, would store null in the new column. Each is the same tuple as a valid new insert |
| A domain on the retired column whose check always fails | Not built. It would tell an explicit null from an omitted one, but it also fails `json_populate_record`, and `LIKE` would copy a dependency that blocks cleanup |
| A trigger that refuses the insert | `DISABLE TRIGGER`, which bulk loads use, bypasses it. It serves only the disabled old shape, which needs a trigger for translation anyway |
| **A `NOT VALID` check on a column that only the view fills** | Chosen. No role or setting bypasses it. Its price: the new version cannot insert into a partition or `COPY` until cleanup |

The prototype used the row stamp for that check. A row of an attached staging table can have no stamp, and neither a plan that only drops a column nor an
installation of 0.3.0 has the column. An update of such a row would fail the check. So contract adds a new column with a constant default, which rewrites
no row, and drops the default again.

The comment of that column records what cleanup must drop and rename. The control log forgets the plan after the purge, the owner can drop the view, and
a site move copies comments but not the driver's tables. With the record in the table, cleanup is one SQL function that both the epoch and
`move_table_back` call.

A reused name stays withheld until cleanup. Otherwise `UPDATE t SET weight = 7` would store 7 grams for 7 kilograms.

## Clients that use positions

An independent test ran an old version that reads `SELECT *` by index. It read an outdated address, because nothing changed the retired column. Its insert of an
edited copy passed the check, because `SELECT *` also returns the view's column, and the edit was ignored.

A constraint cannot tell that insert from an update of an old row. So a trigger also refuses an insert that gives a retired column a value. A row that moves
between partitions is inserted too. A second trigger therefore sets the retired columns to null when a row's new columns change, or its key in a partitioned
table. That also leaves no outdated value to read. Both conditions are false for a row without retired values, so each row calls a function once at most.

A column whose domain rejects null keeps its value, and is left out of both triggers. A copy still passes while the table's triggers are disabled.

## An old name in a subquery

The same test ran `DELETE FROM pickups WHERE address IN (SELECT address FROM t)`. The freed name bound to the outer table, and every row was deleted. The failing
view of release 0.3.0 refused that statement. The issue is open, with an expected failure in `CleanupIT`. Only a column that keeps the name can prevent it:

| Column that keeps the name, tried on PostgreSQL 18 | The subquery | Why it was not chosen |
| --- | --- | --- |
| Of a type without comparisons, such as `point` | Fails | A plain `SELECT address` returns null, so the commonest straggler would get a wrong answer in place of an error |
| Virtual, with an expression that always fails | Fails | It needs version 18. It also fails `SELECT *` and every whole-row reference, so each report and function that uses one would fail until cleanup |

No third kind of column can exist. The parser looks an unqualified name up in the inner table and then in each outer one, so only a column of that name stops the search.
It expands `*` to every column that is not dropped, and the planner cannot tell such a reference from a written one. So whatever fails `SELECT address` in the table also fails `SELECT *`:
a column privilege, a failing expression or a failing output function. Only the statement's text differs, and matching it is what this design removed.
The statement therefore behaves as it does after any `DROP COLUMN`, and as it must after cleanup. The protection is the `shape-quiet` gate, which counts it if it runs in the quiet period.

## Defaults between contract and cleanup

The same test found a wrong value here. An update takes a default only from the view, so `SET column = DEFAULT` stored null for a default that the table got
after contract. Each of the view's columns now has a default that asks the table. The first version deparsed the default once per omitted column and plan.
The second only looks up `atthasdef`. This is the backend's CPU time in microseconds, in three runs of 1,000 unprepared inserts that omit 20 columns, on a
busy machine:

| Version | Before contract | Until cleanup | After cleanup |
| --- | --- | --- | --- |
| Deparse | 169-225 | 1,120-1,223 | 136-140 |
| **Look up** | 218-242 | 479-529 | 50-61 |

The lookup uses the caller's snapshot, so it needs the test for an outdated one that `postgres-view-defaults.md` describes. That test reads all of the
table's columns. It runs only if the column's own row has an `xmax`, so an unchanged default costs no more and fails no transaction.

## What comparing dumps required

`CleanupDumpIT` compares `pg_dump --schema-only` with that of the offline change, for each operation, with and without partitions. Three things remain
unless cleanup or contract removes them: PostgreSQL 18 names a `NOT NULL` constraint after the column's name at that time; `DEFAULT NULL` is stored for a
type with a modifier; and a split left a constraint and triggers. Dropping those also lets a later plan replace a field of the split.

Cleanup also drops the view's schema if the owner has dropped the table, and the check from a partition that was detached after contract. It leaves that
partition's retired columns, because the partition may be an archive.

## Disabling the old shape

It renames the same columns, and generates the triggers again for the new names. The layout finds a source under its retired name from the catalog, not
from the epoch. So a repair, a pending contract, and an enable that supersedes a pending disable need no special case.

## Function checks

The gate used to name every function that looked for the table in its old schema. That also caught, by accident, functions that are pinned to the old shape
and use positions or a reused name. They would now run and could be wrong, so the gate names those two kinds, and functions that insert past the view.

## Earlier releases

Release 0.2.0 recorded nowhere which schema a table came from, except in the text of its epoch's script. Cleanup follows those scripts. The planner hook
that refused reads of the partitions which 0.2.0 left behind matched query text, and is gone. Such a read now fails only if it names an old column.

Both real releases were also stopped while their contract's script waited for a lock at the standby. After the upgrade the script ran, and cleanup left equal
rows and schemas at both sites. That script calls `move_table`, so the upgrade of schema `twoshape` must not drop the function. `MovedTableIT` runs both scripts.

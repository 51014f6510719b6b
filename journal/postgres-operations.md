# Types, required columns, keys and table names

## Problem

Four public migration histories have 143 incompatible column changes, and 5 renamed tables. `plan check` accepted 115 of the 143, and no rename.
Of the 28 refusals, 14 named a trigger, function or view, 10 a primary key, 2 a cast that is not immutable, 1 a generated column, and 1 a table without a key.

## Decision

An operation is a class in `plan`. If it needs more than a translation or a new index, it also has one `OperationSteps`, with its validation, installation, discard and contract.

| Question | Options | Choice |
| --- | --- | --- |
| Casts that depend on the session | Refuse them, as for `sql_up`; or give the function `SET` clauses | `SET` clauses, only where the catalog shows a need. They keep the planner from inlining the function. `float8` and `bytea` are printed by functions that claim to be immutable and are not, so a conversion through text is trusted only for a list of types |
| The zone of a `timestamp` | The server's setting, UTC, or a key | A required key. A wrong guess shifts every value, and converts back exactly, so no check would see it |
| A length or scale | Cast to the full type, or assign | Assign. A cast to `varchar(3)` truncates |
| `set_not_null` | Always a new column, or a check | A check, unless the plan has `null_value`. A new column rewrites every row, needs a view, and is refused for each view and foreign key of the column |
| Filling nulls in place | A trigger and a backfill | Rejected: a rollback could not restore them |
| How a plan replaces a view or trigger | Keys for each kind of object, or SQL | SQL, which users copy from their own migration. Grants, options and nested views then need no code. Contract cannot be undone, so the SQL has a trial under the table's lock |
| A `BEFORE` trigger in a new-shape write | Rename it to fire after the translation, or derive the old columns before it | Derive them before it, and translate what it changes. After the translation, a trigger that fills a required column would come too late for the old version |
| The new name of a table | In the shape's schema, or in the table's | In the table's, so the new version needs no `search_path` |
| Dropping a key column | Convert by the new key, or keep the old one until contract | Keep it. The queue, the scan and the stream then change nothing |

## Results

A runner built each plan from the catalog's difference, and followed the remedies of `plan check`. It ran the plan through cleanup on up to 20 generated rows per table.
It then compared the changed columns, their indexes and constraints, and the replaced objects with the project's own schema.

| | Accepted before | Accepted | Equal after cleanup |
| --- | --- | --- | --- |
| 143 column changes | 115 | 142 | 141 |
| 5 renamed tables | 0 | 5 | 5 |

No plan needed a waiver. Nine ran on an empty table, because the generated values did not fit the new type or constraint. The runner used `set_not_null` without `null_value`.
The refused table has no primary key. The one difference is a default: the project keeps a `timestamp` literal, whose instant depends on the session, and twoshape converts it.

## A table that took the migrating table's name

A test failed once with a syntax error, and the driver never read the catalog again. The driver found the table by its triggers, and then read it by name in further statements.
Between them, the owner renamed it and created another table under that name, without a key. SQL with an empty key list is the syntax error.
A repair that is planned from that reading also moves the triggers and the view to the other table, which would explain why the error stayed. That run's server log was not available.
The table is now read by its id. Each script also checks under the lock that the name still means the table with the triggers.

## A trigger that exists for a moment

An update of other columns runs no function, so a `BEFORE UPDATE` trigger that is created and dropped between two polls can change one shape alone. That stays open.

| Option | Why not |
| --- | --- |
| Run the row trigger for every update | It raises the cost of the most common write |
| Watch the count of deletions from `pg_trigger` | Each dropped foreign key of any table would restart the scan |
| An event trigger | It needs a superuser |
| Scan before each discard | It would add an unpaced scan to each rollback, and leave `--accept-loss` open |

## Literals that depended on a session

A plan's `'2020-01-01'` for a `timestamptz` meant different instants in two places, which tests with other time zones showed.
The standby's apply worker ran an epoch's script in its database's zone, so the sites got different defaults. Those scripts now run in UTC, as the driver's session does.
With `access: table`, a trigger's text had the literal, so each client's zone applied. The trigger now calls a function whose body is bound at its creation.

## Findings of an independent test

| Finding | Options | Choice |
| --- | --- | --- |
| `sql_up: ratio::text` stored `0.3` for `0.30000000000000004` in a session with `extra_float_digits = 0` | Refuse it; give every function `SET` clauses; or only those that may print a float, a geometric value or `bytea` | The last. A `SET` clause keeps the planner from inlining a function |
| `SET state = DEFAULT` through a renamed table's view stored null | Derive the new shape's defaults, as for `access: view`; or copy the table's | Copy them. A derived default of a translated column would count as a written value |
| A view that was created after the start, or a second attempt with another operation, made the plan's SQL fail in a committed contract. The second had no remedy | Refuse each known cause; or run the whole contract at its gate, and undo it | The trial, which also finds causes that nobody has listed. It takes the table's lock, so it runs once per command and version of the catalog |
| A null that was committed between the query for violations and `ADD CONSTRAINT` left a row that no update could change | Repeat the query under the lock; or drop the check when its validation fails | Drop it. The query scans the table |
| An old foreign key's queries and actions counted as use of the old shape, so `shape-quiet` never opened | Drop the old key earlier; or ignore them | Ignore them. The old version needs that key until contract |

## Delay of a write

`testing/benchmarks/time-operations` ran once on 10 million rows, with 500 updates per second, `fsync` off, and a load average of 35 to 84 on 32 cores. A delay counts from the write's scheduled start.

| Operation | p99, ms | Longest, ms |
| --- | --- | --- |
| No migration | 4.4 | 9.4 |
| `change_type` | 11.5 | 42.8 |
| `set_not_null` | 7.8 | 13.8 |
| `add_index` | 7.5 | 20.1 |
| `add_constraint` | 8.1 | 15.0 |
| `set_primary_key` | 8.1 | 19.1 |
| `rename_table` | 6.4 | 16.3 |
| `replace_dependents` | 5.7 | 14.0 |

An earlier run on 3 million rows had a longest delay of 76 ms for `change_type`, and 6 to 13 ms for the others. No transaction was long, so no lock request reached its timeout.

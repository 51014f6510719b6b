# The cost of a write during a table change

## Problem

With the [row stamp](postgres-row-stamp.md), an update of another column took about 105 µs of backend CPU, against 37 µs without a migration. An address write took about 150 µs.
The targets were half of pgroll's design for the former, at most pgroll's for an address write or insert, and 1.1 times a plain table's for a read.

`testing/benchmarks/time-statements` measures each statement beside a handwritten trigger and a reproduction of pgroll's triggers. Both of those split only well-formed text.
All figures here are µs per prepared statement in autocommit mode, on a machine with a load of 50 to 200 on 32 cores. Compare only the figures of one row.

## What the time went to

Hardly any of it was translation. PostgreSQL prepares a trigger's work anew far more often than it caches a plan:

- It parses and plans a `WHEN` condition for each statement. Comparing eight columns costs 18 µs that way. An address write passed four such conditions.
- PL/pgSQL initializes each expression that it reaches once per transaction. That was 13% of an old-shape address write in `perf`.
- `ROW(...)` looks up each column's type, both to be built and to be printed for the hash.
- The queue's insert ran two more queries: of the control row, and of the catalog for the owner's privileges. The whole call was 22% of the write.

## Changes

| Step | Design | Other column | Old address | New address | Old insert | New insert |
| --- | --- | --- | --- | --- | --- | --- |
| 1. No `WHEN`; `UPDATE OF` for the row trigger; an early exit of the statement trigger | pgroll | 104 | 100 | 92 | 92 | 80 |
| | `table` | 40 | 134 | 108 | 92 | 88 |
| | `view` | 50 | 152 | 158 | 118 | 112 |
| 2. Each side is compared once; text is compared and hashed as an array; rare cases have their own statements; the queue's insert runs no other query; no exception block around the key | pgroll | 104 | 98 | 92 | 84 | 92 |
| | `table` | 42 | 92 | 84 | 70 | 86 |
| | `view` | 50 | 114 | 130 | 98 | 104 |

Step 1 is one run, and step 2 the median of three. The parts of a step were not timed separately. The handwritten trigger took 36 to 50 µs throughout, and is the floor for a design with a row trigger.

## An update of other columns

| Option | µs; bare 28, pgroll 72 | Verdict |
| --- | --- | --- |
| The row trigger fires, and returns early | 44 | Kept for expand, for partitioned tables, and beside an application's trigger |
| A `WHEN` that compares every tracked column | 46 | Rejected: no faster than the function |
| `UPDATE OF`, and a `WHEN` that compares only the old column | 34 | Rejected: with a site move's fence it misses the target, and it covers one shape |
| **`UPDATE OF`** | 28 | Chosen |

`UPDATE OF` misses a column that another `BEFORE` trigger changes. So the row trigger has no column list while the application has such a trigger.
If one appears later, the controller replaces the row trigger and scans the table again. Contract checks the same condition under its lock.

A trigger that is created, used and dropped between two probes leaves no trace in the catalog. The other shape of its rows stays outdated until their next write of either shape.
Their stamps show the change, and the scan for lossy rows stops contract at the first such row. A discard does not notice it, and neither does a contract with `--accept-loss`, which skips that scan. `OtherColumnUpdateIT` has this case as an expected failure.

In expand, every update still fires the trigger, because it converts its row. So does an update of a partitioned table, which can get unconverted rows and other triggers with any partition.

The key has a trigger of its own. In the main trigger's column list, `DROP COLUMN ... CASCADE` of a former key column would have ended all translation.

## What is not met

- During a site move, each write also runs the fence's statement trigger, whose query of the replication origins guards against lost rows. It added 8 to 20 µs to an update of another column. That is then 0.5 to 0.6 times pgroll's in five runs, and was 0.6 to 0.8 times in three earlier ones. An address write is 1.0 to 1.15 times.
- With `access: view`, an address write is still up to 1.5 times pgroll's. It also passes the guards that tell an update of the view from one of the table, and two of them need `WHEN`.
- A read of the view takes about 1.4 times a plain table's, and twice as much unprepared. It expands two views, and checks for a replaced table and an old snapshot. `access: table` has no such cost.

## The guards of 0.5.0

[Performance](../docs/performance.md#statements) compares 01882057 with 3b725d99. An update of all fields of the new address rose from 55 to 80 µs. It now fires 12 row triggers in place of 4, and six of them each remove one field's mark.
That is about 3 µs for each further trigger, and PostgreSQL has no other way to tell which columns a statement assigns. At 470 such writes a second, the difference is 1% of a core, so nothing was changed.
From contract until cleanup, `down`, the stamp and its constraint add 25 to 30 µs to a write of the address.

In one conversion of 100,000 rows on a loaded machine, the check for serializable clients took 0.3 ms per batch, beside 72 ms for the batch's update. The query of the foreign keys took about 5 ms and ran 8 times. Each is under 1% of the updates' time.

# SET column = DEFAULT stored null in the new shape

**Found by:** an independent test of the PostgreSQL driver.

**Symptom:** An update through the view stored null instead of `'pending'`. An insert took a domain's default instead of the column's.

**Cause:** The view had no defaults. PostgreSQL falls back on the table's only for an insert, and only if the type has none.

**Fix:** `ViewDefaults` copies them. A plain copy would give inserts an outdated value after the owner's `SET DEFAULT`, so each plan compares the copy with the table's default, and evaluates the latter if they differ. Contract ignores the copies.

**Test:** `ColumnDefaultsIT`.

**Cost:** An unprepared insert that omits eight such columns took 177 instead of 55 microseconds. A column's first default reaches `SET column = DEFAULT` only when the view is generated again, normally within half a second.

## A snapshot from before the change of a default

A test as a user found that a `REPEATABLE READ` insert with a snapshot from before contract stored null, or the old shape's value, in place of a default. A prepared insert that was planned under such a snapshot kept a replaced default for the rest of its session.
The view's copy of a default compares itself with the catalog, and that query uses the transaction's snapshot.

No SQL function returns a column's current default regardless of the snapshot, and the view's copy may be outdated too. So the functions test whether a committed transaction has deleted one of the catalog rows that they see.
The planner then keeps no constant, and the insert fails with `40001`. Under `READ COMMITTED` it reads the default with a new snapshot.

An earlier check of the row trigger tested only whether `xmax` was set. That also holds after DDL that was rolled back, so it refused every retry. It now uses the same function.

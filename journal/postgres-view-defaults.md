# SET column = DEFAULT stored null in the new shape

**Found by:** an independent test of the PostgreSQL driver.

**Symptom:** An update through the view stored null instead of `'pending'`. An insert took a domain's default instead of the column's.

**Cause:** The view had no defaults. PostgreSQL falls back on the table's only for an insert, and only if the type has none.

**Fix:** `ViewDefaults` copies them. A plain copy would give inserts an outdated value after the owner's `SET DEFAULT`, so each plan compares the copy with the table's default, and evaluates the latter if they differ. Contract ignores the copies.

**Test:** `ColumnDefaultsIT`.

**Cost:** An unprepared insert that omits eight such columns took 177 instead of 55 microseconds. A column's first default reaches `SET column = DEFAULT` only when the view is generated again, normally within half a second.

# After DROP COLUMN ... CASCADE, new-version reads get the old shape

**Found by:** a review of the fix for [routine DDL](postgres-ddl-blocks-commands.md).

**Symptom:** Until the control leader creates the view again, `SELECT weight FROM t` returns 5 instead of 5000. Writes fail.

**Cause:** The cascade drops the view, so the `search_path` leads to the table. No trigger fires on a read.

**Fix:** None.

**Test:** `ShapeKnownIssuesIT.readRightAfterTheViewIsDroppedHasTheNewShape` is expected to fail.

**Failed attempts,** each in SQL on a table in dual-shape:

- A view that takes its fields from the whole row is dropped too.
- A view over a function is not updatable, and `INSTEAD OF` triggers would lose upserts.
- An empty parent table makes PostgreSQL refuse the drop. It also refuses each rename, and a partitioned table cannot inherit.

An event trigger could refuse the statement, but needs a superuser.

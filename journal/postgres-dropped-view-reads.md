# After DROP COLUMN ... CASCADE, new-version reads got the old shape

**Found by:** a review of the fix for [routine DDL](postgres-ddl-blocks-commands.md).

**Symptom:** Until the control leader created the view again, `SELECT weight FROM t` returned 5 instead of 5000.

**Cause:** The cascade drops the view, so the `search_path` leads to the table. No trigger fires on a read.

**Fix:** The planner evaluates the constant expressions of a table's extended statistics. `ReadHook` adds one, whose function fails if the session has selected the new shape and the view is missing. The DDL invalidates every cached plan, so no query skips it.

**Test:** `ShapeNamesIT.droppedViewFailsReadsAndWritesAndIsCreatedAgain`.

**Cost:** 2 to 5 microseconds per planned query, in one run each on versions 15 and 18. The hook relies on undocumented behavior of the planner, which that test checks.

**Failed attempts:**

- A view that takes its fields from the whole row is dropped too.
- A view over a function is not updatable, and `INSTEAD OF` triggers would lose upserts.
- An empty parent table makes PostgreSQL refuse the drop. It also refuses each rename, and a partitioned table cannot inherit.

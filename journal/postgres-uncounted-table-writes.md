# `shape-quiet` missed the old version's writes

**Found by:** an independent tester.

**Symptom:** Contract passed beside a job that inserted every 300 ms, if the plan renamed the table, or renamed a column with a default under `access: table`.

**Cause:** Only rows were counted. A row does not show the table's name, or whether a value that the default may have given was written.

**Rejected:** Counting each insert that leaves a required new column null. A new version that relies on `DEFAULT now()` would hold the gate for good.

**Fix:** A statement trigger counts a write by the lock of the new name's view, and an insert by the column list in its text. Only the gate depends on either.
A write under the new name now counts for the new shape, so a discard waits for it too.
The first version scanned the whole text for each statement of a batch, [as an earlier one had](postgres-usage-quadratic-text.md). A long text is now scanned once per table.

**Tests:** `StatementCounterIT.writeCountsForTheNameThatItUses` and `insertCountsForAnOldColumnThatHasADefault`.

**Cost:** With `rename_table`, each writing transaction of the new version reads `pg_locks` once. With a default on an old column, each insert's text is scanned.

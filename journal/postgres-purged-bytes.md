# A dropped column's bytes outlive the purge on PostgreSQL

**Found by:** a comparison of the documented limits with the promises.

**Symptom:** After contract has dropped a column of 1,000 bytes, the stored row is as large as before.

**Cause:** `DROP COLUMN` changes only the catalog.

**Fix:** None. No query can read those bytes.

**Failed attempt:** Updating every row in batches of 400, and then `VACUUM`, on version 18. The table's file still held 17,648 copies of the 20,000 dropped values, because a vacuum does not erase the space that it frees.
That would pass the test and rewrite the table, without removing the data. `VACUUM FULL` left none, but it blocks all clients while it runs, so the owner must choose the time.

**Test:** `ShapeKnownIssuesIT.purgeRemovesADroppedColumnsBytes` is expected to fail.

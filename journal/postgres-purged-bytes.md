# A dropped column's bytes outlive the purge on PostgreSQL

**Found by:** a comparison of the documented limits with the promises.

**Symptom:** After contract has dropped a column of 1,000 bytes, the stored row is as large as before.

**Cause:** `DROP COLUMN` changes only the catalog.

**Fix:** None, and none was tried. The purge could update every row, but the old row versions would stay until a vacuum, which does not erase the space that it frees. `VACUUM FULL` rewrites the table, and blocks its clients meanwhile.

**Test:** `ShapeKnownIssuesIT.purgeRemovesADroppedColumnsBytes` is expected to fail.

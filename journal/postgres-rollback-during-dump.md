# A rollback waited for pg_dump

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** On PostgreSQL 15, a rollback stayed pending until a dump had ended.

**Cause:** It waits for each transaction that holds the view's lock, and that version's `pg_dump` does.

**Fix:** It does not wait for a session named `pg_dump`, which reads only the view's definition.

**Test:** `TableLockIT.rollbackDoesNotWaitForADump`.

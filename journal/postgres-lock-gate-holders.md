# The table-lock gate missed index builds and prepared transactions

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** Behind `CREATE INDEX CONCURRENTLY` or a prepared transaction, dual-shape committed and [stayed pending](postgres-pending-phase-change.md). The status named "process <NULL>".

**Cause:** The probe ignored autovacuum by its lock mode, which other commands share, and dropped locks without a process.

**Fix:** It ignores only processes without a role, and names a prepared transaction by its identifier.

**Test:** `TableLockIT.gateSeesTheLockModeOfAConcurrentIndexBuild` and `gateSeesAPreparedTransaction`.

**Not tested:** An autovacuum that prevents wraparound is not cancelled, and a role without `pg_read_all_stats` cannot tell it from another. A step would stay pending until it ends.

# Contract never took effect with thousands of tables

**Found by:** an independent test of the fix for [indexes after contract](postgres-index-after-contract.md), which caused it.

**Symptom:** With 5,000 other tables, contract committed and stayed pending with "out of shared memory". Each retry stalled the table's clients.

**Cause:** Contract's transaction created a domain for each table and sequence, and each takes entries of the server's lock table.

**Fix:** Beyond 50 relations, the purge reserves the names, 200 per transaction and without the table's lock. The schema's comment marks the unfinished work, and the last batch grants `CREATE`.
`release_names` drops 500 domains per call. A later contract no longer tries to drop a schema that holds types, since that locks them all.

**Test:** `ShapeNamesIT.contractTakesNoLockPerUnrelatedRelation` and `purgeReservesManyNamesAndTheOwnerReleasesThemInBatches`.

**Cost:** In such a database, `CREATE INDEX` on the table is refused until the purge. The standby [reserves its own names](postgres-reserved-names-block-move-back.md).

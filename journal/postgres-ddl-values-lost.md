# A cutover lost the values that DDL had written

**Found by** an independent test of the PostgreSQL move.

**Symptom.** After the verification, `ALTER COLUMN ... USING value * 1000` ran at the source, or `ADD COLUMN ... DEFAULT gen_random_uuid()` at both sites.
Every gate stayed open, and the target answered with other values.

**Cause.** Logical decoding skips the rows that DDL writes. A verification was tied only to the copy's id.

**Fix.** Each site records a fingerprint for each table that was compared equal. It includes the `xmin` of the table's `pg_attribute` rows, which any such DDL updates.
A changed fingerprint closes `copy-verified`, and the seal and the drain check it again. `ReverificationWorker` then compares only that table.

**Test.** `MoveStreamIT.valuesThatDdlWroteStopTheCutoverUntilTheTableIsCopiedAgain`.

**Rejected.** `relfilenode` as the fingerprint. It misses `ADD COLUMN ... DEFAULT now()`, and `TRUNCATE` changes it, so a staging table could keep every cutover from draining.

**Cost.** Harmless DDL on a column, such as `SET STATISTICS`, also repeats its table's comparison.

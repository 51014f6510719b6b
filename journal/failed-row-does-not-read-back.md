# A write to a failed row did not read back

**Found by** an independent tester of the row store.

**Symptom.** After a rollback below dual-shape, the plan failed on one value of a row. A null that the same write added to another column was then missing.
In a second case, the new version saved a row that it had read, and could not read it again.

**Cause.** A failed record stays unconverted, so each read derives all of its cells again.

- That replaced the nulls that a client had added or omitted in healthy operations.
- The save stored a derived value. The next derivation took it as an input, so an expression ran on a null and failed.

**Fix.** An unconverted record names the attempt of its last write. Under that attempt, a derivation changes no cell from null to absent or back.
A conflict whose derivation fails is derived again from the written cells alone.

**Rejected.** Keeping the nulls of every unconverted record needs no new field. But a backfill's entry would then give other bytes before and after the upgrade, and the replicas could differ.

**Cost.** A write that leaves its record unconverted stores up to 6 more bytes.

**Test.** `FailedRowWritesTest` has both cases, and random writes through rollbacks and amendments. That search also found the omitted null, which the report lacked.

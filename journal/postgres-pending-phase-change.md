# A phase change committed, and then stayed pending

**Found by:** an independent test of the PostgreSQL schema change, with the [starved rollback](postgres-lock-starvation.md).

**Symptom:** Among overlapping transactions of 100 to 200 ms, the epoch of dual-shape committed and never became active.

**Cause:** No gate looked at the table's lock, for which each try waits only 50 ms.

**Fix:** The `table-lock` gate holds back an amendment, dual-shape, contract and discard, and names a holder and the remedy. Twice a second the driver checks whether the lock's holders end within the timeout, without requesting the lock. Four failures in a row close the gate.

**Test:** `TableLockIT`.

**Costs and alternatives:** One more connection per shard. The gate is a prediction, so transactions that began in the last 2 s can still leave an epoch pending.

A start has no such gate. The remedy is a column of `twoshape.control`, which the first start creates, so a refused start could never proceed.
The rollback that closes the new shape still waits up to 2 s: replacing the view needs a moment without any transaction on it, and a rollback must not wait for an operator. Both have an expected failure in `TableLockIT`.

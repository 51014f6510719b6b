# A phase change committed, and then stayed pending

**Found by:** an independent test of the PostgreSQL schema change, with the [starved rollback](postgres-lock-starvation.md).

**Symptom:** Among overlapping transactions of 100 to 200 ms, the epoch of dual-shape committed and never became active.

**Cause:** No gate looked at the table's lock, for which each try waits only 50 ms.

**Fix:** The `table-lock` gate holds back an amendment, dual-shape, contract and discard, and names a holder and the remedy. Twice a second the driver checks whether the lock's holders end within the timeout, without requesting the lock. Four failures in a row close the gate.

**Test:** `TableLockIT`.

**Costs and alternatives:** One more connection per shard. The gate is a prediction, so transactions that began in the last 2 s can still leave an epoch pending.

A start gets the same probe from the plan's check, for up to 3 s, and is refused (`startIsRefusedWhileTheLockIsUnavailable`). The first start creates `twoshape.control`, so the timeout's first value comes from the comment of a schema.
A custom setting would need a superuser, and the role's own `lock_timeout` may be meant for the application.

# Overlapping transactions starved a rollback

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With 20 clients and transactions of 100 to 200 ms, it was pending after 60 s.

**Cause:** Replacing the view needs a moment without any transaction on the table, and each try waited 50 ms.

**Fix:** After one lock timeout, `ViewFence` closes the new shape with statements that need no such lock:

1. It revokes the view's write privileges. The statement trigger's new function refuses the roles that need none.
2. It waits for the transactions that hold the view's lock, because they may not notice the change.
3. The epoch replaces the row trigger's function, so that an untranslatable old-shape write succeeds again.

Such a write leaves outdated targets. So the view has a condition on an inlined function, which the planner removes until step 1 replaces it.
`ShapeMaintainer` installs the read-only view once a probe finds the lock free.

**Test:** `TableLockIT.rollbackClosesTheNewShapeWithoutTheLock` and `PhaseChangeIT.amongOverlappingTransactionsARollbackCompletesAndAnAdvanceNeedsALongerTimeout`.

**Failed attempts:** Lengthening every step's wait stalled reads for 2 s behind one long reader, in vain. Lengthening only the rollback's still broke the documented 50 ms.

**Cost:** Behind the fence, each write statement of a superuser reads `pg_locks`. A view that 0.2.0 made lacks the condition, so it needs the lock once.

# Overlapping transactions starved a rollback

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With 20 clients and transactions of 100 to 200 ms, it was pending after 60 s.

**Cause:** Each try waited 50 ms for the table's lock.

**Fix:** The rollback that closes the new shape triples its wait, up to 2 s. Other steps keep 50 ms unless the operator raises `twoshape.control.lock_timeout_ms`, which status names.

**Test:** `PhaseChangeIT.amongOverlappingTransactionsARollbackGetsItsLockAndAnAdvanceNeedsALongerTimeout` and `TableLockIT.rollbackKeepsTheShortTimeoutBehindAnOldTransaction`.

**Costs and alternatives:** That rollback can stall clients for 2 s. The first fix lengthened every step's wait, and a test saw reads stall for 2 s behind one long reader, in vain.

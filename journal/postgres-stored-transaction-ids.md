# Stored transaction ids went back at a cutover

**Found by** an independent tester of common application patterns.

**Symptom.** An outbox ordered its rows by `xid8`. The ids went from 100,768 to 863 at the cutover, and its consumer got 0 of 2 events, without an error.

**Cause.** Each server has its own counter, and no check named a column that stores it.

**Fix.** The warning `server-counter` stops the move before any change. It names each column whose type contains a transaction id, a snapshot or a WAL position, and each default or function that reads one.

**Rejected.** Without `pg_resetwal`, the target's counter can be raised only by running that many transactions. A rollback would need it again, within the pause.

**Remaining.** An application that selects an id and stores it as a `bigint` leaves nothing in the catalog.

**Test.** `MoveTargetIT.storedTransactionIdsAreNamedBeforeAnyChange`.

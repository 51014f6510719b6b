# A write at the standby reached the primary just after an upgrade

**Found by** a review of the [fix for writes at the standby](postgres-standby-write-reaches-primary.md).

**Symptom.** For about 20 s after the upgrade of a move that 0.2.0 began, status showed a running stream, and a `DELETE` at the standby with triggers disabled also deleted the primary's row.

**Cause.** The primary subscribed to the added publication only once the slot's `restart_lsn` had passed it, and a server advances that about every 15 s.

**Fix.** The driver waits for the standby's open write transactions, sends one heartbeat, and subscribes once the primary has it. A stream resumes after its last applied commit, so it sends no older change again.
Status reports the stream only after that, and names a transaction that holds it up. Until then the move is not upgraded, and behaves as in 0.2.0.

**Test.** `MoveUpgradeIT.writeWithoutTriggersAtTheStandbyReachesNoClient` and `upgradeWaitsForAWriteTransactionAtTheStandby`.

**Rejected.** `confirmed_flush_lsn` can go back in a crash, after which version 17 would fail without end. A new slot would skip heartbeats, which counts as a gap.

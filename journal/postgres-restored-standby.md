# A cutover opened a standby that had been restored from a snapshot

**Found by** an independent test of the PostgreSQL move.

**Symptom.** The standby's data directory returned from a copy that was seconds old. The cutover succeeded, and the new primary had 0 of 100 acknowledged rows.

**Cause.** PostgreSQL resumes a stream at the slot's position, past the gap. The seal's row proved only that the last change had arrived.

**Fix.** Heartbeat numbers are consecutive, and the seal writes one. A trigger at the receiver records any other step, and the copy is then abandoned.
A gap can hold no heartbeat, as when no control leader runs. So each server's start time is also part of every table's fingerprint.

**Test.** `MoveFailoverIT.restoredStandbyNeverOpensWithoutItsLostCommits` has a gap without a heartbeat, and one with.

**Rejected.** Comparing the origin's position with the slot's: the apply worker has advanced it before the driver can connect.

**Cost.** After any restart of either server, a cutover or its rollback waits until every table has been compared again.

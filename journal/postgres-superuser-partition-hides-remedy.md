# A rollback waited for a comparison that never came

**Found by** following a lead of an independent test of the PostgreSQL schema change.

**Symptom.** A superuser created a partition after the cutover. The rollback timed out, and said that the partition must be compared again.

**Cause.** The driver cannot publish a table that it does not own. `copy-verified` named it first, which hid the `catalog` gate's remedy.

**Fix.** While a blocker exists, `copy-verified` names only tables that are in the streams. The blocker also offers a change of owner, after which the table is copied.

**Test.** `MoveStandbyIT.partitionOfASuperuserIsNamedAsWhatTheRollbackWaitsFor`.

**Open.** The rollback of a cutover still waits for that remedy (`MoveKnownIssuesIT.partitionOfASuperuserDoesNotBlockTheRollbackOfACutover`).
Only a table's owner can publish it, so the standby lacks its rows, and a rollback that did not wait would lose them.

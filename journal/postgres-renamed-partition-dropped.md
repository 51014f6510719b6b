# The standby dropped the rows of a renamed partition

**Found by** an independent tester of the PostgreSQL move.

**Symptom.** A job renamed a partition, and the primary was lost 12 s later. The promoted site had none of that partition's 5,000 old rows.

**Cause.** The driver compared tables by name. It dropped the verified copy, and copied the new name from the start.

**Fix.** Two names with one shared id are a rename. The stream stops at a name that the standby lacks, so the driver waits until the stream has caught up or failed, and then renames the table and its indexes.
The former name is recorded until a later heartbeat arrives. If the stream fails twice more instead, the driver undoes the rename and copies the table as before.

**Rejected, by reasoning.**

- Keeping the old table until the new copy is ready. The stream skips the writes to the new name meanwhile, so a promotion would still lose commits from before its printed time.
- Decoding the slot to find the position of the rename. A stopped stream's slot can be behind the standby, so applied writes would look pending.

**Left open,** and [narrowed later](postgres-renamed-partition-copied-again.md). The table is copied again if one transaction writes both names, because no single name lets the standby apply it. So it is if a name passes between two streamed tables, because the stream may have written the wrong one, and if the job has changed the set of indexes.

**Cost.** After a write to the new name, the stream stays stopped for one more retry of the apply worker, which is 5 s by default. An undone rename takes two further ones.

**Tests.** `PartitionFollowerIT.standbyKeepsTheRowsOfARenamedPartition`, two cases of `standbyFollowsAJobAfterANewCopy`, and the expected failure `standbyKeepsTheRowsOfAPartitionThatOneTransactionWritesUnderBothNames`.

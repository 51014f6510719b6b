# A promoted replica that had missed the seal accepted writes

**Found by** a review of the project's documented limits.

**Symptom.** A replica without a slot was disconnected during a cutover. Once promoted, it was a second writable database, whose writes were lost.

**Cause.** The seal is data, and the replica had the data from before it. No server knows such a replica, so no gate can wait for it.

**Fix.** Each promotion starts a new timeline. The fence trigger refuses writes on a timeline that the control leader has not confirmed.
The leader confirms it at the primary site's URL only, outside a seal, and only if that database has the last handover.

**Test.** `MoveFailoverIT.promotedReplicaAcceptsWritesOnlyIfItIsStillThePrimary`.

**A regression.** An independent test of this fix found that a promoted server's dump refused writes once it was restored on a new server. The record now has its table's id, which a replica keeps and a restore changes. The same test covers it.

**Rejected.** A lease: every outage of the control nodes would stop the application.

**Cost.** During a move, writes after a failover wait for the control leader's next poll, which comes four times a second. Each writing statement reads one more row.

A copy of the files has [its own entry](postgres-file-copy-accepts-writes.md).

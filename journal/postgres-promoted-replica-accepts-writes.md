# A promoted replica that had missed the seal accepted writes

**Found by** a review of the project's documented limits.

**Symptom.** A replica without a slot was disconnected during a cutover. Once promoted, it was a second writable database, whose writes were lost.

**Cause.** The seal is data, and the replica had the data from before it. No server knows such a replica, so no gate can wait for it.

**Fix.** Each promotion starts a new timeline. The fence trigger refuses writes on a timeline that the control leader has not confirmed.
The leader confirms it at the primary site's URL only, outside a seal, and only if that database has the last handover.

**Test.** `MoveFailoverIT.promotedReplicaAcceptsWritesOnlyIfItIsStillThePrimary`.

**A regression.** An independent test of this fix found that a promoted server's dump refused writes once it was restored on a new server. The record now has its table's id, which a replica keeps and a restore changes. The same test covers it.

**Rejected.** A lease, or the server's start time in place of the timeline. They would also stop a copy of the files that is started as a primary, which is identical to a restarted primary.
But then every outage of the control nodes, or every restart during one, would stop the application.

**Cost.** During a move, writes after a failover wait for the control leader's next poll, which comes four times a second. Each writing statement reads one more row.

**Open.** A copy of the files from before the seal, started as a primary without promotion, accepts writes (`MoveKnownIssuesIT.fileCopyFromBeforeTheSealRefusesWrites`).
A machine's snapshot has the same files, paths and settings as a primary that crashed at that moment, and that one must accept writes. Only the rejected lease can tell them apart.
At a site's own URL, the control leader closes such a database and abandons the copy.

# The standby of a restored primary dropped new writes

**Found by** an independent test of backup and restore.

**Symptom.** The primary site was restored from a cold backup and took 300 writes. Status showed no lag. A rollback passed every gate, and 100 of the writes were gone.

**Cause.** The stream named a change by its position alone. The restored primary reused positions, and the standby skipped them as duplicates.

**Fix.** Each primary leader's first change starts a timeline with a random id, and the shard's state keeps the last 1,024. An acknowledgement names
the timeline of its position. If that is not the primary's, the stream stops, which closes the cutover's gates, and status gives the remedy.
A standby that is older than all 1,024 gets a copy.

| Rejected | Why |
| --- | --- |
| Refuse a position above the primary's | The primary passes the standby's position while the link is down. |
| Compare Raft terms | A restored group reuses them. |
| A checksum over all changes | It costs time on every write, and upgraded replicas would start it at different positions. |
| Recreate the standby automatically | It holds the only copy of the writes that the restore discarded, and the restore may be a mistake. |

**Failed attempt.** The first version started a timeline as soon as a leader was elected. A restored former primary then committed a change before it
learned of the cutover, which the simulator's `IDENTICAL_STREAMS` check caught. A leader now waits for a confirmed epoch.

**Cost.** One change per election at the primary, at most about 16 KB per checkpoint, and shard format version 3. A backup that 0.2.0 made is covered from the first start of this version.

**An interrupted site copy** was matched by position alone, and is now resumed only if it began on the primary's timeline (`ReceivedCopyTest`).
A [backup made during that copy](backup-during-a-site-copy.md) needed a further check.

**Tests.** `RestoredSiteScheduleTest.noCutoverGoesToAStandbyThatDivergedFromARestoredPrimary`, `TimelinesTest`.

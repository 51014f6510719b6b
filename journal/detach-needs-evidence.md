# Detach gave up a standby that might be ahead

**Found by** the project's own tests, and listed again by a review of the known issues.

**Symptom.** A primary was restored from a backup, and its standby had the later writes. Detach, or a rollback to baseline, passed if that standby was down, or if the primary had not noticed the loss.
On PostgreSQL, a file snapshot that had kept its slot left no trace at all.

**Cause.** The gate looked for evidence of a divergence. An [earlier change](detach-abandons-only-copy.md) had also exempted a stopped standby, because no option could give up a lost one.

**Fix.** The gate needs evidence of the opposite, and `migrate detach --accept-loss` replaces it. A rollback has no such option, because a detach can precede it.

| Database | Evidence |
| --- | --- |
| Row store | The standby has acknowledged a position on the timeline of the shard's current leader |
| PostgreSQL | The primary has not restarted since the sites were last found equal, or every table has been verified since |

**Rejected.** Recording a divergence in the control log misses one that nobody has seen, and the log may be restored too.

**Cost.** If the standby is lost, an ordinary election at a primary shard makes the option necessary. On PostgreSQL, an ordinary restart costs a `migrate verify` before the detach.

**Left open,** and [fixed later](postgres-detach-trusts-early-backup.md). On PostgreSQL, a backup from before the copy began is trusted in phase expand while the standby is unreachable. So is a move of 0.4.0 until its sites have been compared.

**Tests.** `LastCopyTest.stoppedStandbyOfARestoredPrimaryIsGivenUpOnlyWithAcceptLoss` replaces the test of the exemption. `RestoredPrimaryIT` has the snapshot and the restart.
The tests that detach a lost standby after an election now pass the option.

# A restored primary took a contract without its backfill

**Found by** an independent test of the fixes for restored sites.

**Symptom.** The primary site was restored from a backup made before a migration that had since contracted. It served all 20 rows without the migrated column.

**Cause.** An epoch is self-contained, so a shard installed the newest one over any gap. Only the control log's gates ensured that its rows were converted.

**Fix.** A shard takes a contract only from that table's read flip. Otherwise it changes nothing, serves nothing, and its leader's `/readyz` gives the remedy.

**Not tried.** A backup from a read flip that was later rolled back and replaced by another plan.

**Test.** `RestoredSiteScheduleTest.primaryOnABackupFromBeforeTheBackfillTakesNoContract`.

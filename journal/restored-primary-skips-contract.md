# A restored primary took a contract without its backfill

**Found by** an independent test of the fixes for restored sites.

**Symptom.** The primary site was restored from a backup made before a migration that had since contracted. It served all 20 rows without the migrated column.

**Cause.** An epoch is self-contained, so a shard installed the newest one over any gap. Only the control log's gates ensured that its rows were converted.

**Fix.** A shard takes a contract only from that table's read flip. Otherwise it changes nothing, serves nothing, and its leader's `/readyz` gives the remedy.

**Second fix.** An independent test of this fix restored a backup from the read flip of a plan that was later replaced or amended. It served empty or outdated rows.
The check had only counted contracts. `Table` now records the attempt that was contracted, and the shard must have the read flip of that one.
For a contract made by an earlier release, the shapes' column ids are compared.

**Test.** `RestoredSiteScheduleTest.primaryOnABackupFromBeforeTheBackfillTakesNoContract` and `primaryOnABackupOfAnEarlierAttemptTakesNoContract`.

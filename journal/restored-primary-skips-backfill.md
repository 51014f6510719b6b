# Shards restored in mid-migration skipped their backfill

**Found by** an independent test of restores, as a lead.

**Symptom.** The store nodes were restored from before the backfill while the control log was at the read flip. Contract waited at `lossless` without end, and the cutover passed its gates over unconverted rows.

**Cause.** The control log had committed the results of the backfill and the verification, and ignored a shard that reported an older verification.

**Fix.** Such a shard closes the `verification` gate. If it still reports so after 3 s, the backfill and the verification run again. PostgreSQL's shards store no verification, so this covers the row store only.

**Test.** `RestoredSiteScheduleTest.primaryOnABackupFromBeforeTheBackfillRepeatsIt`.

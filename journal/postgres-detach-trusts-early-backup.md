# Detach trusted a primary that was restored from before the copy

**Found by** the author of [the evidence rule](detach-needs-evidence.md), who left it open.

**Symptom.** While the standby was unreachable, detach gave up the only copy of the writes since that backup.

**Cause.** A primary without a copy counted as complete in phase expand. In later phases, the last state that the term had seen decided, even if the primary had been replaced since.

**Fix.** The driver asks the standby once for each start of the primary. If the standby is still empty, the primary records its timeline, so a standby that is lost later holds no detach.

**Rejected.** Recording the timeline with the first epoch. A backup from before that epoch would record its own when it repeats the step.

**Cost.** If the standby has not answered since the move began, detach needs `--accept-loss`, and a rollback to baseline needs that detach.

**Test.** `RestoredPrimaryIT.backupFromBeforeTheCopyHoldsADetachWhileTheStandbyIsUnreachable`.

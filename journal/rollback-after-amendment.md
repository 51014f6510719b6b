# The rollback of a cutover waited for the backfill of an amendment

**Found by:** the project's own list of limits.

**How it showed:** After `migrate amend` in site-cutover, the rollback waited for a whole backfill and verification. If the amended plan could not translate a row, it was refused.

**Cause:** An amendment dropped the verdict, although a rollback needs only its comparison of the sites, which no plan affects.

**Fix:** The amendment keeps whether the sites had matched. The rollback passes on that, or on a verdict whose only finding is untranslatable rows. A mismatch before or after the amendment still closes the gate.

**Tests:** `AmendmentScheduleTest.rollbackOfACutoverDoesNotWaitForTheBackfillOfAnAmendment`, `RollbackExitTest.amendmentDoesNotHideAMismatchFromTheRollback` and `amendmentThatCannotTranslateARowBlocksNoRollback`.

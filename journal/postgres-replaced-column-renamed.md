# Renaming a replaced column fails every write (open)

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** After a rollback to baseline, the owner renamed the column that the plan reads. Every insert and update failed, and status named no remedy.

**Cause:** The trigger stays until a discard, to keep what the new version wrote, and the plan names its columns.

**Partial fix:** Status names both remedies: restore the name, or discard.

**Rejected:** A trigger that ignored the missing column would let the source change behind a target that a client wrote. The next attempt would derive the source from that target again, and lose the write.

**Test:** `ConversionIT.newShapeFailsWhileAnotherTableHasThePlansName` for the remedy; `ViewKnownIssuesIT.tableIsWritableAfterAReplacedColumnIsRenamed` is an expected failure.

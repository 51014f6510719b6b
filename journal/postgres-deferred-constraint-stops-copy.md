# DDL during a copy stopped the move of a table with a NOT VALID constraint

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** After a column was renamed at both sites, the copy stayed at 99%.

**Cause.** The fix for such constraints stored their text at the start of the copy, and retried it without end.

**Fix.** They are read from the primary after the copy. One that does not fit is left to the `catalog` gate.

**Test.** `MoveStreamIT.errorsOfTheCopyAndTheStreamAreReportedWithRemediesThatWork`.

# A replaced trigger saw a changed default instead of the inserted value

**Found by:** an independent tester, in one run.

**Symptom:** Just after `ALTER COLUMN ... SET DEFAULT` on a replaced column, a named `BEFORE` trigger computed another column from that default.

**Cause:** The trigger that derives the old columns knew only the earlier default, and took the new one for a written value. The row trigger already checked for that.

**Fix:** Both use the same condition.

**Test:** `DefaultAssignmentIT.replacedTriggerSeesTheInsertedValueBesideAChangedDefault`.

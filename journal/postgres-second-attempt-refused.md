# A second attempt could not replace one more column

**Found by:** an independent test of the fixes to the PostgreSQL schema change. Release 0.2.0 has it too.

**Symptom:** After a rollback, a plan with a further transform was refused because the view depended on its column. The driver created that view again after each `DROP VIEW`.

**Cause:** The check of a replaced column's dependents took the earlier attempt's view for the application's.

**Fix:** It leaves out the installed view, which the new attempt replaces.

**Test:** `ConversionIT.secondAttemptReplacesOneMoreColumn`.

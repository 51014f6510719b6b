# A CEL plan kept the range of a sequence's default

**Found by:** a review of the known limits.

**Symptom:** After `int DEFAULT nextval(...)` became a `bigint`, inserts failed at 2^31, also after cleanup.

**Cause:** Compiled CEL reads each input twice, so the default stays a call of a generated function. Its parameter had the old type.

**Fix:** CEL casts every integer to `bigint`, so its functions now take one, and the default passes `nextval()` uncast.
Reading each input once was not possible, because the compiled form must test for null before it fails on null.

**Not changed:** A `sql_up` that reads the column twice. A wider parameter could change what its operators mean, as with a shift.

**Test:** `DefaultAssignmentIT.celPlanLiftsTheRangeOfASequence`.

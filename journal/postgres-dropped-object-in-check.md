# A check failed on an object that was dropped while it ran

**Found by.** The test fixture's new check of the driver's log, in `SeveralTablesIT` and `MovedTableIT`.

**Symptom.** `NullPointerException` in status for 250 ms. The next attempt succeeded, so no test had noticed.

**Cause.** `pg_get_constraintdef`, `pg_describe_object` and their like read the current catalog, not the statement's snapshot, and return null for a dropped object.

**Fix.** The list of dependents leaves such an object out. The first attempt only added that filter, and failed again in `WidenIntegerIT`: the planner had inlined the call, so the filter and the output each made their own. It is now materialized.
 A finding with a null argument, or a table that is gone, is a conflict, which the callers repeat.

**Test.** Every test on PostgreSQL, through `HiddenFailures`. None forces the race.

# A trigger's row variable held other columns' values

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** In the new shape, an audit trigger with `r t%ROWTYPE` and `r := NEW` stored the weight as the sender. `SELECT * FROM t` did the same with `RETURNS TABLE`, a list of loop variables, or another table's row variable.

**Cause:** The [check for such functions](postgres-row-type-functions.md) lacked these forms.

**Fix:** The plan's check and the `dependents` gate name them too. A `record`, or a `t%ROWTYPE` that is read from `t`, is still accepted.

**Test:** `PlanCheckIT.functionsThatAssignARowToAnotherRowTypeAreNamed`.

**Cost:** The check still reads text, so it can name a harmless function and miss an unusual form. With 300 functions of 15 such statements each, it took 0.9 s instead of 0.1 s on a loaded machine.

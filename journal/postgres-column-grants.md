# Column grants failed in the new shape

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A role with `SELECT (id, status)` was denied.

**Cause:** A `security_invoker` view needs the privilege on every column that it reads.

**Fix:** The start is refused, with the role's name.

**Test:** `PlanCheckIT.columnGrantsAreNamed`.

**Costs and alternatives:** At first this blocked contract too, which ends the problem by removing the view.

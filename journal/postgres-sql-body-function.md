# A function with an SQL-standard body gave rows in the wrong shape

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A plan changed a column's unit and kept its name. `BEGIN ATOMIC SELECT to_jsonb(t) FROM t; END` gave the new version the old unit, and after contract gave the old version the new one.

**Cause:** Such a function is bound to the table and has no source text, and the check for whole rows looked only at views.

**Fix:** `plan check` and the `dependents` gate also look at `pg_proc.prosqlbody`.

**Test:** `PlanCheckIT.sqlBodyFunctionOfWholeRowsIsNamedIfAColumnNameIsReused`.

# A default and its sequence could not be dropped together

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** During a migration, `DROP DEFAULT` and `DROP SEQUENCE` in one transaction fail. Nothing changes.

**Cause:** The view's [copy of the default](postgres-view-defaults.md) depends on the sequence or function until the driver generates the view again.

**Failed attempt:** A view default that only calls `evaluate_default` has no such dependency. But 10,000 inserts with a serial key took 0.49 to 0.57 s instead of 0.09 to 0.10 s,
and an insert failed if its role lacked `USAGE` on the schema of the default's function, which a stored default does not need.

**Why the copies stay:** Without them, `SET column = DEFAULT` stores null, which is worse than refused DDL.

**Fix:** The copy calls a generated SQL function whose body is the default's text. PostgreSQL records no dependency for that, and the planner inlines it.

**Test:** `ColumnDefaultsIT.defaultAndItsSequenceOrFunctionAreDroppedInOneTransaction`.

**Open:** That body's names are resolved as the caller, who is known to have `USAGE` only on the table's schema. So a default that uses another schema keeps its dependency (`defaultAndItsSequenceInAnotherSchemaAreDroppedInOneTransaction`).

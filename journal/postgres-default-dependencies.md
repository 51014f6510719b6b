# A default and its sequence could not be dropped together

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** During a migration, `DROP DEFAULT` and `DROP SEQUENCE` in one transaction fail. Nothing changes.

**Cause:** The view's [copy of the default](postgres-view-defaults.md) depends on the sequence or function until the driver generates the view again.

**Failed attempt:** A view default that only calls `evaluate_default` has no such dependency. But 10,000 inserts with a serial key took 0.49 to 0.57 s instead of 0.09 to 0.10 s,
and an insert failed if its role lacked `USAGE` on the schema of the default's function, which a stored default does not need.

**Why the copies stay:** Without them, `SET column = DEFAULT` stores null, which is worse than refused DDL.

**Second failed attempt:** The copy called a generated SQL function whose body was the default's text, for which PostgreSQL records no dependency. That [failed inserts and lost copied defaults](postgres-wrapped-defaults.md), and was undone.

**Open:** The expected failures are `ColumnDefaultsIT.defaultAndItsSequenceOrFunctionAreDroppedInOneTransaction` and `defaultAndItsSequenceInAnotherSchemaAreDroppedInOneTransaction`.

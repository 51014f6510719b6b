# Triggers and functions computed with the wrong unit

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With `weight` changed from kg to g, fees were wrong, a child table's trigger added 3 g for 3 kg, and a policy hid a row.

**Cause:** The check covered only this table's triggers, and only names that the new shape lacks.

**Fix:** It covers every name that the plan reads, functions of the row type, and for a reused name every function that follows its caller's `search_path`.

**Test:** `PlanCheckIT.codeThatWouldSeeTheWrongColumnsIsNamed`.

**Costs and alternatives:** The check reads source text. It can refuse a harmless function, and cannot see a name that is built at run time.

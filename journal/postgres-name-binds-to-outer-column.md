# A removed column's name bound to another table's column

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** In the new shape, a function's `UPDATE labels SET address = (SELECT address FROM t ...)` kept the label's outdated address, without an error.

**Cause:** The view lacks the column, so the name meant the outer query's. Likewise, a new column hides an outer one or a parameter of its name.

**Fix:** `plan check` and the `dependents` gate refuse an unqualified name that only one shape has, if an enclosing query, a parameter or a variable has it too. The remedy is to qualify it.

A second test added `LIKE`, `BETWEEN`, expressions in `ORDER BY`, `NATURAL JOIN` and the columns of subqueries, and removed refusals of `ON CONFLICT (name)` and `SET (name, ...)`.

**Test:** `PositionalFunctionsIT.nameThatWouldBindToAnotherColumnOrAParameterIsRefused`.

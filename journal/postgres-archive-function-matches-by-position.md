# An archive function stored another column's value

**Found by** an independent test of the fixes to the PostgreSQL schema change. Release 0.2.0 has it too.

**Symptom.** In the new shape, `WITH moved AS (DELETE FROM orders RETURNING *) INSERT INTO history SELECT * FROM moved` stored the recipient as the sender. `plan check` had accepted the function.
So it had `INSERT INTO history VALUES (r.*)`, a cursor that is fetched into another row type, `SELECT DISTINCT ON (id) *`, `"orders".*`, and the `o.*` of a joined table.

**Cause.** The view has other columns than the table at the same positions. The check listed unsafe forms, one regular expression each, and accepted everything else.

**Fix.** The package `postgres.function` tokenizes each body, resolves aliases, and follows every whole row of the table through subqueries, variables, cursors, temporary tables and dynamic SQL.
It accepts a list of uses that go by name, such as a `record`, the table's own `%ROWTYPE`, `EXISTS` and the JSON functions, and refuses every other one with its line.
It now also checks a function that is pinned to the new shape, and a trigger that assigns `NEW` or `OLD` to another row type.

**Rejected.** Giving the view the table's positions, or pinning each function to the old shape, only defers the fault: contract drops the replaced column, and the later ones shift.

**Test.** `PositionalFunctionsIT` has about 90 bodies, harmless ones included. The regular expressions missed most of its positional ones. `FunctionFlowTest` analyzes random tokens.

**Cost.** An unusual harmless use, such as passing a row to another function, is refused. The control leader caches each verdict, because the gate repeats the check every second.

**Open.** A function that does not contain the table's name is not checked, such as `EXECUTE format('INSERT INTO history SELECT * FROM %I', name)` (`ShapeKnownIssuesIT.positionalFunctionThatGetsTheTablesNameFromItsCallerIsRefused`).
The catalog is the same whether or not any caller passes this table, so a check could only refuse every generic function, such as a partition manager's, for every table.

A function with a parameter of the table's row type rejects a row of the view, which has another type, with "function does not exist" (`ShapeKnownIssuesIT.functionWithARowParameterAcceptsARowOfTheNewShape`). An implicit cast between the two types was tried in plain SQL, and makes such a call work. But the view's row lacks the replaced and dropped columns, so a body that uses the whole parameter would silently get other values instead of this error. `plan check` refuses a function that makes such a call.

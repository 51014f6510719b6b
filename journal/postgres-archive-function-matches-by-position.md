# An archive function stored another column's value

**Found by** an independent test of the fixes to the PostgreSQL schema change. Release 0.2.0 has it too.

**Symptom.** In the new shape, `WITH moved AS (DELETE FROM orders RETURNING *) INSERT INTO history SELECT * FROM moved` stored the recipient as the sender. `plan check` had accepted the function.
So it had `INSERT INTO history VALUES (r.*)`, a cursor that is fetched into another row type, `SELECT DISTINCT ON (id) *`, `"orders".*`, and the `o.*` of a joined table.

**Cause.** The view has other columns than the table at the same positions, and the check matches a list of textual forms.

**Fix.** The first five forms are refused.

**Test.** `PositionalFunctionsIT`, which also has similar functions that must be accepted.

**Open.** The check can still miss a function, because PostgreSQL stores no parse tree of such a body. The known case is a table that is not first in its join (`ShapeKnownIssuesIT.functionThatMatchesAJoinedTableByPositionIsRefused`). Matching every qualified `*` was tried, and refused ordinary functions. Resolving each statement's aliases was not tried.

A function with a parameter of the table's row type rejects a row of the view, which has another type, with "function does not exist" (`ShapeKnownIssuesIT.functionWithARowParameterAcceptsARowOfTheNewShape`). No fix was tried.

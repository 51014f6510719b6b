# Functions of the row type returned other columns' values

**Found by:** an independent test of the PostgreSQL driver.

**Symptom:** In the new shape, a function with `OUT r t` and `SELECT * INTO r FROM t` returned the recipient as the sender. One with `RETURNS SETOF t` and a list of columns failed for the old version from expand on.

**Cause:** A signature is bound to the table's row type, the body's `t` is the view, and both languages assign by position.

**Fix:** If the plan adds or drops a column, its check and the `dependents` gate refuse such functions. They also refuse one that mixes both names with a row variable, or that inserts or assigns without column names.

**Test:** `PlanCheckIT.functionsThatMatchColumnsByPositionAreNamed` and `functionsThatExpandOrContractWouldBreakAreNamed`.

**Cost:** The check reads text. It can name a harmless function, and it misses a table name that is built at run time.

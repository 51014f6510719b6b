# A `%ROWTYPE` variable got another column's value

**Found by.** An independent tester.

**Symptom.** `plan check` passed, and a function returned `customer_id` for `quantity` in a session that ran it under both search paths.

**Cause.** PL/pgSQL resolves a variable's type once per session, and a query's table for each `search_path`. The check took both for the same type, and four of its tests asserted that.

**Fix.** With a view, an assignment to a variable of the table's row type is a `positional-function` finding. Those tests now expect it, and expect none with `access: table`.

**Test.** `PositionalFunctionsIT` and `PlanCheckIT`.

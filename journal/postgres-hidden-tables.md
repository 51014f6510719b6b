# The new version created tables that hid existing ones

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `CREATE TABLE IF NOT EXISTS customers` made an empty second table.

**Cause:** The view's schema is first in the `search_path`, and belonged to the application's role.

**Fix:** No role has `CREATE` there, so the statement fails.

**Test:** `ShapeNamesIT.newVersionCannotCreateATableThatHidesAnother`.

**Costs and alternatives:** PostgreSQL has one privilege for tables and indexes. After contract, `CREATE INDEX` therefore needs a grant or the move back, which a later test reported as a regression. Granting it at contract would bring back the silent failure, so the loud one stays, in `ShapeKnownIssuesIT`.

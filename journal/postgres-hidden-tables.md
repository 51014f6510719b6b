# The new version created tables that hid existing ones

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `CREATE TABLE IF NOT EXISTS customers` made an empty second table.

**Cause:** The view's schema is first in the `search_path`, and belonged to the application's role.

**Fix:** Until contract no role has `CREATE` there, so the statement fails. After it, [reserved names](postgres-index-after-contract.md) make it fail.

**Test:** `ShapeNamesIT.newVersionCannotCreateATableThatHidesAnother`.

**Costs and alternatives:** New tables need a qualified name. The first fix withheld `CREATE` after contract too, which stopped `CREATE INDEX`.

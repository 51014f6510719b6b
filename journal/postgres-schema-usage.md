# A new role silently used the old shape

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** 5,000 g was stored as 5,000 kg. Conversely, a role whose `USAGE` was revoked got it back at contract.

**Cause:** The schema's grants were copied once, and a `search_path` skips a schema without `USAGE`.

**Fix:** Every role may use the view's schema, and the view checks the table's schema on each statement. Contract replaces the grants by those of that moment.

**Test:** `ShapeNamesIT.roleThatGetsItsGrantsLaterUsesTheNewShape`.

# After a discard, new-version writes reached the old shape

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** 7,000 g was stored as 7,000 kg.

**Cause:** Discard dropped the view, so the `search_path` found the table.

**Fix:** Discard, and a start with another `to`, leave a view without columns that always fails. A later start replaces it.

**Test:** `ShapeNamesIT.abandonedShapeStaysRefusedUntilItIsStartedAgain`.

**Costs and alternatives:** The owner drops that schema once no new version can return.

# After contract, a straggler wrote to another table

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The insert was acknowledged, in a later schema of the `search_path` or in a table that the straggler had created.

**Cause:** Contract freed the table's name.

**Fix:** A view that always fails holds the name.

**Test:** `ShapeNamesIT.contractedNameStaysOccupiedUntilTheTableMovesBack`.

**Costs and alternatives:** Moving the table back needs `DROP VIEW` first. A straggler that uses [its own view](postgres-straggler-own-view.md) is still served.

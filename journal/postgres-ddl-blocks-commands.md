# Routine DDL kept an epoch pending

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** After `DROP COLUMN ... CASCADE`, a copy of the table in another schema, or a publication of all tables, no command finished.

**Cause:** The scripts required the view, resolved the table's name each time, and updated a control row without a key.

**Fix:** The table is found by its triggers, a missing view or table is tolerated, and the row has a key.

**Test:** `PhaseChangeIT`, `DriverStateIT.publicationOfAllTablesDoesNotBlockARollback`.

**Costs and alternatives:** Until `ShapeMaintainer` has created a dropped view again, new-version reads get the old shape. Only an event trigger could act inside the DDL, and that needs a superuser.

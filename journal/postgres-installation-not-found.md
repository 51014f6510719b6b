# A start was refused while a repair committed

**Found by:** a new test of a rollback after an upgrade, once, on a loaded machine.

**Symptom:** The plan's check took the driver's own schema and columns for the application's.

**Cause:** By reading: a repair replaces the schema of the table's functions. `to_regnamespace` uses the catalog cache and the rest of its query a snapshot, so at that commit the two can disagree, and the table seems to have no installation.

**Fix:** The queries that find the installation and its table join the catalogs instead.

**Test:** `ShapeUpgradeIT.rollbackNeedsNoLockBeforeTheTriggersAreReplaced` runs both at once. No test forces the schedule, which lies inside one statement.

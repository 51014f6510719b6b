# An application's role ran SQL as the driver

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** With `ALTER DEFAULT PRIVILEGES`, the role could store a script in `twoshape.epochs`.

**Cause:** The state tables kept whatever grants they were created with. `enqueue_row` was also open to every role.

**Fix:** Creation and upgrade revoke every grant and repeat the intended ones. A statement trigger refuses members of `pg_write_all_data`. The row trigger runs as the driver, so no other role needs the queue.

**Test:** `DriverStateIT.onlyTheDriverWritesItsState`, `ShapeUpgradeIT`.

**Costs and alternatives:** A plan's expressions now always run as the driver's role, as they already did during the conversion.

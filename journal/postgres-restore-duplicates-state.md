# pg_restore duplicated the control row

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The restore had 41 errors, and contract stayed pending.

**Cause:** The driver created its schema in the emptied database.

**Fix:** It creates the schema only for a first migration whose table exists. The row has a key.

**Test:** `DriverStateIT.databaseThatAwaitsItsRestoreIsLeftEmpty`.

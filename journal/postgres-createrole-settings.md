# A move lost the settings of a role with CREATEROLE

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A role that used the data through `pg_read_all_data` had a `TimeZone` at the source only. The cutover passed, and its sessions then had UTC.

**Cause:** A role with `CREATEROLE` that no grant names was exempt from the comparison, since each server has its own administrators.

**Fix:** If such a role can reach the data and exists at both sites, its settings are compared. Its attributes and memberships are not, because a managed service fixes those of its administrator.

**Test:** `MoveCatalogIT.settingsOfAReaderWithCreateroleAreCompared`.

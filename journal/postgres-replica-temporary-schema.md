# Reads failed on a replica with pg_temp first in the search_path

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** Each read of a migrating table failed with "cannot create temporary tables during recovery".

**Cause:** The planner's hook calls `current_schemas`, which creates a leading temporary schema.

**Fix:** On a replica, the hook reads the text of a `search_path` that names `pg_temp`.

**Test:** `ReplicaReadsIT`.

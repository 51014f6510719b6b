# A stated remedy failed every write

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** After `DROP SCHEMA twoshape CASCADE`, a rolled-back table's triggers failed.

**Cause:** They live in a schema of their own.

**Fix:** The message names those schemas too.

**Test:** `DriverStateIT.remedyForAnotherClustersStateLeavesARolledBackTableWritable`.

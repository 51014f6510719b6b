# shape-quiet missed writes to partitions

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Contract ran under a live old version.

**Cause:** The statement trigger and the lock samples covered only the parent.

**Fix:** Both cover every partition, also later ones.

**Test:** `ShapeUsageIT.statementsOnAPartitionUseTheOldShape`.

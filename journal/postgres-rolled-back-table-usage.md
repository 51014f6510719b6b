# A rolled-back table's writes kept contract waiting

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** They counted as old-shape writes of another table.

**Cause:** All tables share two counters.

**Fix:** A rollback to baseline stops its table's counting.

**Test:** `ShapeUsageIT.writesToARolledBackTableDoNotCountForTheMigratingOne`.

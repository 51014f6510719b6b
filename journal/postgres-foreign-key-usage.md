# Foreign key checks kept contract waiting

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The new version's inserts into a child table counted as old-shape reads.

**Cause:** The check locks the table but not the view.

**Fix:** Samples ignore the locks that a foreign key or another view explains.

**Test:** `ShapeUsageIT.foreignKeyChecksAndOtherViewsUseNoShape`.

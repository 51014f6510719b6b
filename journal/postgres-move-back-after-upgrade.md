# move_table_back hid a table that 0.2.0 had once contracted

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** After a second migration, the printed call moved the table to `t_v2`, outside the application's `search_path`.

**Cause:** Release 0.2.0 records no original schema, so the second contract took the first shape's schema for it.

**Fix:** Contract never records the retired shape's schema as the original. The call then refuses, and takes the destination as a second argument.

**Test:** `ShapeNamesIT.moveBackNeedsTheSchemaIfNoContractRecordedIt`.

# A column default hid the writer's shape

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A new-shape null became the old default, and an old-shape insert of the default became null.

**Cause:** Both statements give the trigger the same tuple, and it decided by `search_path`.

**Fix:** One target has a default in the view and another in the table. Only an insert into the table evaluates the latter, which sets a flag that the origin's default stores in the same row. Defaults of translated columns no longer need to be constants.

**Test:** `WriterShapeIT.columnDefaultDoesNotHideTheShapeOfAnInsert`.

**Costs and alternatives:** Each insert evaluates two more defaults per translation. Requiring the `search_path` in the view was rejected, because qualified reads would fail.

# A self-referencing cascade failed an update of the view

**Found by:** an independent tester.

**Symptom:** With `ON UPDATE CASCADE` between two new columns of one table, an update of several rows failed with "write them through the view".

**Cause:** The guard of stored columns has one flag per transaction. The first row's cascade set it, and the second row's check took it for its own.

**Fix:** A nested update sets no flag if a foreign key with an action covers a new column. A test of only the changed columns would be exact, but PostgreSQL parses that condition for every statement.

**Test:** `DefaultAssignmentIT.ownersKeysActOnNewColumns`.

**Cost:** In such a table, a trigger's own update of a `twoshape_*` column is no longer refused.

# An insert from a staging table stores null in an added column

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** After `CREATE TABLE stage (LIKE t)`, an old version's `INSERT INTO t SELECT * FROM stage` stores null instead of an added column's default.

**Cause:** The staging table has the added column without its default, so the statement supplies null.

**Open:** No fix was tried. A trigger cannot tell that null from one that the new version wrote in a row which is being copied or restored, so applying the default would replace written values.

**Test:** `WholeRowUpdateIT.insertFromAStagingTableUsesTheDefaultOfAnAddedColumn`, an expected failure.

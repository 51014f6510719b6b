# VACUUM FULL gave rows another row's address

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** 800 of 60,000 rows had another address in the new shape.

**Cause:** The conversion found a row again by `ctid` and `xmin`. A rewrite changes the first and keeps the second, which all rows of a bulk load share.

**Fix:** It matches the primary key and `xmin`, which together identify one version.

**Test:** `ConversionIT.tableRewriteBetweenTheReadAndTheUpdateKeepsEachRowsAddress`.

**Costs and alternatives:** Each row costs two index lookups instead of two by location. That was not timed.

# A message advised a statement that reopened the old shape

**Found by:** an independent tester.

**Symptom:** `plan check --database` refused every database that twoshape had migrated, and advised `DROP SCHEMA twoshape CASCADE`. Between contract and cleanup, that dropped the guards, and a straggler's insert then lost its value.

**Cause:** The check presented itself as a new cluster. The advice was older than contract in place.

**Fix:** The check takes the cluster's id and the epoch from the database. A cluster that meets another one's database names the call that cleans up each contracted table, and advises the drop only once none is left.

**Tests:** `PostgresCleanupIT`, `CleanupIT.anotherClusterAdvisesDroppingTheDriversSchemaOnlyAfterCleanup`.

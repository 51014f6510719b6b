# A database with over 50 relations could not move back after contract

**Found by** an independent test of the PostgreSQL driver.

**Symptom.** Without a detach, the next plan's `catalog` gate stayed closed for `constraint reserved_by_twoshape`, although no DDL had run.

**Cause.** In such a database [the purge reserves the other tables' names](postgres-contract-lock-table.md), and it runs at the primary only.

**Fix.** While the stream runs, the driver reserves one pending batch at the standby per poll.

**Test.** `MoveProgressIT.databaseWithManyRelationsMovesBackAfterContract`.

**Rejected.** A purge that also changed the standby would wait for a lost site. A script in the stream would stop the stream if it failed.

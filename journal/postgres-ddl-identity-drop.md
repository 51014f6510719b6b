# A concurrent drop of an index failed its table's updates

**Found by** an independent tester of the PostgreSQL move.

**Symptom.** `twoshape ddl` ran `DROP INDEX CONCURRENTLY` on the index that the driver had made a table's replica identity. Beside a reader's transaction of 20 s, 18 of 20 updates failed.

**Cause.** The statement invalidates the index first, and then waits for old transactions. Its lock also kept the driver from choosing another identity.

**Fix.** The command runs that statement as a plain `DROP INDEX`, whose transaction also sets the next identity at both sites.

**Rejected.** The report proposed to move the identity before the concurrent drop. That takes the same exclusive lock, and needs a second step that an interruption could separate from the first.

**Cost.** The table's clients wait up to `--lock-timeout` in each attempt.

**Test.** `DdlGuardsIT.concurrentDropOfAReplicaIdentityFailsNoUpdate`.

# An upgrade beside a dump stalled old-shape writes

**Found by** an independent tester, on 0.4.0.

**Symptom.** While a `pg_dump` ran, 17 of 406 inserts took 0.9 s each, which was three quarters of the time. Status named no holder.

**Cause.** The upgrade requested the exclusive lock of `twoshape.control` with a timeout of 900 ms, and repeated that after 250 ms. The dump held the table, and each old-shape write reads it.

**Fix.** `upgrade-lock.sql` first watches the holders of the schema's tables, and requests nothing unless they all end within the lock timeout. It then takes every lock within one such timeout, in the order of a writer. Its error names the oldest holder.
`ShapeUpgrade` probes the migrating table in the same way.

The report proposed a row lock in place of the table's. That would have served format 3, but format 4 adds columns to `twoshape.control`.

**Cost.** The upgrade still waits for the dump. Until it ends, no row is refined and no phase changes. Writes of both shapes continue through the earlier triggers.

**Test.** `Format3UpgradeIT.upgradeRequestsNoLockBesideALastingHolder`.

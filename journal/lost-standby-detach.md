# A lost standby blocked every exit

**Found by:** an independent test of the operator's commands.

**How it showed:** With the standby off, the backfill of a schema-only plan stayed at 0%. After a cutover and one restart, contract waited for verification, and the rollback for a quorum. `migrate detach` was refused in both.

**Cause:** Background work stops for a silent standby, and detach was illegal from expand until contract.

**Fix:** Detach is legal in every phase, and the closed gate names it. It makes the migration a schema-only one at the current primary, so the schema change can still be finished or rolled back. If that gives up a cutover or the way back, it needs confirmation. A seal without a standby is an illegal transition.

**Tests:** `RollbackExitTest.migrationRollsBackAndFinishesWithoutALostStandby` and `schemaChangeDetachesALostStandbyAndItsRollbackDoesNotAttachIt`.

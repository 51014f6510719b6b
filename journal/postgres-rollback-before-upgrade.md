# A rollback needed the lock until an upgrade had had it

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A dump held the table's lock from before an upgrade. A rollback stayed pending, and the new shape stayed writable meanwhile, as in release 0.2.0.

**Cause:** A rollback without the lock replaces a function that the view calls, so that the view refuses a row whose translation has failed. The view of 0.2.0 has no such call, and replacing a view needs its exclusive lock.

**Fix:** The rollback revokes the view's write privileges, and keeps the trigger of 0.2.0. That refuses an untranslatable write, so the view has no outdated value. The triggers are replaced once the lock is free.

**Test:** `ShapeUpgradeIT.rollbackNeedsNoLockBeforeTheTriggersAreReplaced`.

**Cost:** Until then, an old-shape write that the plan cannot translate still fails, and a role that needs no grant can still write through the view.

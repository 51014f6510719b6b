# A rollback needs the lock until an upgrade has had it (open)

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A dump held the table's lock from before an upgrade. A rollback stayed pending, and the new shape stayed writable meanwhile, as in release 0.2.0.

**Cause:** A rollback without the lock replaces a function that the view calls, so that the view refuses a row whose translation has failed. The view of 0.2.0 has no such call, and replacing a view needs its exclusive lock.

**Why it is open:** Revoking the privileges alone would let that view return outdated values. No other design was tried.

**Test:** `ShapeUpgradeIT.rollbackNeedsNoLockBeforeTheTriggersAreReplaced`, an expected failure.

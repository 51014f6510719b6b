# A rollback did not supersede a pending amendment

**Found by:** an independent test of the control log.

**How it showed:** With a stopped shard, `migrate rollback` waited at `epoch-active` after `migrate amend` or `table create`.

**Cause:** Only the epochs of expand and advance were marked as supersedable.

**Fix:** Both are marked too. An epoch is self-contained, and a shard that skips an amendment still raises its version floor, from `floorEpoch`.

**Tests:** `RollbackExitTest.pendingAmendmentOrTableIsNoSuccessAndIsSuperseded`.

# A frozen standby delayed detach by two minutes

**Found by** the developer of the fix for a lost standby.

**Symptom.** With the standby's processes stopped by a signal, the epoch of `migrate detach` was pending for 119 s.

**Cause.** The thread that cleans up the primary was waiting for the standby's answer.

**Fix.** An epoch that ends replication cancels the running steps that use the standby.

**Test.** `MoveStreamIT.targetIsClosedFromTheStartAndAfterANewGrant`.

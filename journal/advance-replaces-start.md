# An advance to contract dropped a waiting start, and succeeded

**Found by:** an independent test of the operator's commands.

**How it showed:** While `migrate start` waited for a purge, `advance --to contract` exited with status 0, although the new migration never ran.

**Cause:** The phase was still the previous migration's contract, so the advance had no step, and replaced the goal.

**Fix:** An advance is refused while a start has not taken its step.

**Tests:** `RequestIdentityTest.contractOfThePreviousMigrationDoesNotReplaceAWaitingStart`.

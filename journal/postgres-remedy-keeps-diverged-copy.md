# A gate's remedy opened a copy that had already diverged

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** Rows were written under a replication origin. Once the operator had dropped it, as the gate said, the cutover ran without them.

**Cause.** The blocker did not change any table's fingerprint.

**Fix.** Fingerprints include other origins, subscriptions and the table's triggers. An outdated one is erased, so dropping the cause does not make it valid again.

**Test.** `MoveStreamIT.changeThatIsUndoneStillInvalidatesTheVerification`.

An origin that is created and dropped between two inspections has [its own entry](postgres-dropped-origin-loses-rows.md).

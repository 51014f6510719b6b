# A lagging replica aborted each seal, with every gate open

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** Six seals in 30 s ended all sessions, and no message named the replica.

**Cause.** The new wait for physical replicas had no matching gate.

**Fix.** The `catalog` gate runs the same wait, and names the replica.

**Test.** `MoveFailoverIT.cutoverWaitsForAnAsynchronousReplicaAndTheStreamForASynchronousOne`.

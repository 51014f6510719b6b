# A test's outdated replica sometimes took the standby's slot

**Found by** a run of the module's tests on a busy machine.

**Symptom.** `MoveFailoverIT.promotedReplicaAcceptsWritesOnlyIfItIsStillThePrimary` timed out with `the stream has a gap`.

**Cause.** A promoted copy has its original's subscription, and each seal restarts the original's worker. In a loop of 14 rounds, the copy requested the slot in each round whose log was read, and got it in one.
The standby then misses changes, so the driver rightly abandons the copy. The test assumed that the move continues.

**Fix.** `TestReplica` starts no replication worker while its original runs. No assertion changed. Without a control leader, [such a gap went unnoticed](postgres-gap-without-heartbeats.md).

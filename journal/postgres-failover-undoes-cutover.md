# A failover could undo a cutover

**Found by** a review of the project's documented limits.

**Symptom.** A failover to an asynchronous replica could lose the source's seal, which leaves two writable databases, or the target's last commits.

**Cause.** A cutover waited only for synchronous replicas, and a failover left the verification valid.

**Fix.** The seal's row is written only once every connected physical replica has flushed the seal, and the drain is reported only once those of the target have flushed it.
A physical slot whose replica is not streaming closes the `catalog` gate. A failover [invalidates the verification](postgres-restored-standby.md), and `StandbyGuard` closes a standby that comes back open.

**Test.** `MoveFailoverIT.cutoverWaitsForAnAsynchronousReplicaAndTheStreamForASynchronousOne`.

**Cost.** The write pause includes a round trip to each site's replicas. One that takes over 300 ms can abort the cutover.

**Open.** A replica that has no slot and is disconnected, a cascading one, or a backup is unknown to the server. Once promoted, it accepts writes until the driver reaches it at the site's URL
(`MoveKnownIssuesIT.replicaThatMissedTheSealRefusesWritesOncePromoted`). Only a lease that every write checks could stop it, and then each outage of the control nodes would stop the application.
The commits that an asynchronous failover of the primary loses were acknowledged by PostgreSQL alone, so no driver can keep them. Setting `twoshape.control.epoch` remains the operator's consent to that loss.

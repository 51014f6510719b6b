# A failover could undo a cutover

**Found by** a review of the project's documented limits.

**Symptom.** A failover to an asynchronous replica could lose the source's seal, which leaves two writable databases, or the target's last commits.

**Cause.** A cutover waited only for synchronous replicas, and a failover left the verification valid.

**Fix.** The seal's row is written only once every connected physical replica has flushed the seal, and the drain is reported only once those of the target have flushed it.
A physical slot whose replica is not streaming closes the `catalog` gate. A failover [invalidates the verification](postgres-restored-standby.md), and `StandbyGuard` closes a standby that comes back open.

**Test.** `MoveFailoverIT.cutoverWaitsForAnAsynchronousReplicaAndTheStreamForASynchronousOne`.

**Cost.** The write pause includes a round trip to each site's replicas. One that takes over 300 ms can abort the cutover.

A replica that the server does not know has [its own entry](postgres-promoted-replica-accepts-writes.md).

**Open.** An asynchronous failover of the primary loses its last commits (`MoveKnownIssuesIT.asynchronousFailoverKeepsEveryCommit`). PostgreSQL acknowledged them when only the lost disk had them, so no driver can keep them.
A gate against asynchronous replicas would prevent nothing: the same failover loses the same commits before and after a move. Setting `twoshape.control.epoch` remains the operator's consent to that loss.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

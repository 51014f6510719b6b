# A failover to the target's synchronous replica lost commits

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** With the documented settings, the target had 0 of 100 rows after its failover, and the cutover opened it.

**Cause.** A subscription commits asynchronously by default, so the source's slot advanced past what the replica had.

**Fix.** A subscription gets `synchronous_commit = on` while its server has `synchronous_standby_names`.

**Test.** `MoveFailoverIT.cutoverWaitsForAnAsynchronousReplicaAndTheStreamForASynchronousOne`.

**Cost.** On such a server, each applied transaction waits for the replica. That [capped the stream](postgres-synchronous-replica-caps-stream.md).

# A logical WAL sender counted as a physical replica

**Found by** a developer's fault sweep, once.

**Symptom.** A target without replicas failed its drain with "a physical replica has not stored the cutover within 300 ms".

**Cause.** A sender without a database counted as physical. PostgreSQL 18 lists a backend during its login, before it has a database. A transaction keeps its first snapshot of the sessions, while the senders' positions are current.
So a sender that was logging in at that snapshot, and streamed later, looked like a replica. The test reproduces this; the original run was not traced.

**Fix.** A physical sender must also have a role, which PostgreSQL publishes together with the database.

**Test.** `MoveSealIT.logicalSenderThatStartsIsNoPhysicalReplica`.

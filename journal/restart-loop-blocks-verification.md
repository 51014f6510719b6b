# A node in a restart loop kept `verification` closed

**Found by** the project's own list of limits.

**How it showed.** A node restarted every 2 s while a verification took 6 to 12 s. No cutover started in 30 s, although one does if that node stays down.

**Cause.** Each start may be on another disk, so it begins another verification, and the gate waited for every one. If the node was a preferred leader, it also took the shard back and so discarded the running one.

**Fix.** A replica's progress names its start. After four restarts over at least two back-to-back verifications, the leader reports the last result, as it does for a stopped replica.
It keeps verifying, so a mismatch still closes the gate. A node that restarted during a verification gets no leadership back while the shard verifies.

**Failed attempt.** Counting only the verifications that skipped the node: a quick node delivers its digest to every second one, and restarts right afterwards.

**Test.** `RestartLoopScheduleTest`, for a follower, a preferred leader and a standby node. It was not repeated on real processes.

**Cost.** A cutover can start while such a replica is unverified, as it can just before a stopped one returns.

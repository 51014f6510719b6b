# A backup of the standby took the slot, and a cutover lost a commit

**Found by** an independent test of the PostgreSQL move's fixes.

**Symptom.** While no control leader ran, a started backup of the standby received a commit in its place. The later cutover succeeded without that row.

**Cause.** Only a missing heartbeat reveals a gap, and only a leader writes heartbeats.

**Fix.** The driver records the standby's apply worker. If that has changed or is missing when the heartbeats start, or after 30 s without a complete poll, every table is compared again.

**Test.** `MoveSealIT.commitThatTheStandbyMissesWithoutAControlLeaderStopsTheCutover`.

**Rejected.** Comparing after each restart of the worker would scan the database after every lost connection and every seal.

**Open,** for that reason (`MoveSealIT.commitThatTheStandbyMissesBetweenTwoHeartbeatsStopsTheCutover`). A copy that takes the slot and stops again between two heartbeats of one leader, which are normally 40 ms apart but up to 30 s if it stalls, still goes unnoticed until `migrate verify`.

# A backup of the standby took the slot, and a cutover lost a commit

**Found by** an independent test of the PostgreSQL move's fixes.

**Symptom.** While no control leader ran, a started backup of the standby received a commit in its place. The later cutover succeeded without that row.

**Cause.** Only a missing heartbeat revealed a gap. There are none without a leader, and a gap can also lie between two.

**Fix.** An apply worker connects once, and holds the slot until it exits. So two consecutive heartbeats that one worker applies have no gap between them.
A trigger at the standby invalidates every table's verification when a heartbeat arrives through another worker. The seal has a heartbeat too, so this does not depend on a poll.

A seal restarts the worker of its own database, which then becomes the standby. That needs no comparison: the transaction that opens the new primary precedes its clients' commits, and has a heartbeat.
The standby tracks the worker that applies it, and sees a gap if it misses it.

**Tests.** In `MoveSealIT`: `commitThatTheStandbyMissesWithoutAControlLeaderStopsTheCutover`, `commitThatTheStandbyMissesBetweenTwoHeartbeatsStopsTheCutover` and `cutoverAndRollbackKeepTheVerificationUnlessACommitIsMissed`.

**Failed attempt.** The first fix compared again only if the worker had changed when a leader began to poll, or after 30 s without a poll. It missed shorter gaps, and a new leader just after a cutover compared every table needlessly.

**Rejected.** The slot's position proves nothing, because keepalives also advance it past the last applied commit.

**Cost.** After any other reconnect, as for a lost connection or a new password, a cutover or its rollback waits until every table has been compared again.

# A restarted PostgreSQL primary needed a control leader

**Problem.** Since the [fix for file copies](postgres-file-copy-accepts-writes.md), only the control leader confirmed a restarted server. After a site's power loss, one control node that stays down keeps the others in recovery.
In a fault test with two of three voters back, the database accepted no write for the 30 s observed. So a migration tool's quorum had become a dependency of the production database.

**Decision.** The two databases decide, and any control node, or the operator, reads them (`PrimaryConfirmation`). The other site opens only after a seal from this site has reached it through the stream.
So the server at a site's URL is confirmed if it is serving, and the other database is closed and has no later epoch. The same rule refuses a former primary after a forced promotion, which opens the other database at a later epoch.
A node also refuses a server that lacks the last handover in its own copy of the log. That copy may be old or empty, so it can only veto.

**A wrong first argument.** "Those two rows decide" is not enough. A seal from the replaced server may be in the standby's apply worker, received but not committed. The standby then shows no later epoch, an old copy is confirmed, and the seal commits afterwards.
A leader on the other side of a partition could open the standby. So the confirmation ends the standby's apply worker, waits for its exit, and reads the standby again. The next worker streams only the confirmed server's WAL.
This costs the stream one restart, which the primary's restart causes anyway.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| Every node polls all the time | Two connections per shard and node, for an event that the leader normally handles. A node now connects only after 500 ms without a leader, and disconnects 2 s after it has one |
| Trust a node's copy of the control log | It may be old, and a recovering node may have applied nothing |
| Wait until the standby streams from the confirmed server | After a host's reboot, its worker can wait on a dead socket for `wal_receiver_timeout` |
| Keep `DELETE FROM twoshape.timeline` as the remedy | It checks nothing. `cluster confirm-primary` makes every check for which evidence can be read |

**Result.** In one run of the same fault test, a node in recovery confirmed the primary before the first write, which succeeded at once.
Without the worker's termination, `sealOfTheReplacedServerNeverArrivesAfterAConfirmation` shows the seal at the standby beside a confirmed old copy.

**Limit.** If both databases and the answering control node are restored to before a cutover, nothing that they hold shows it. A standby without schema `twoshape`, as at the start of a copy, is no evidence, so the leader or the operator must confirm.

**Tests.** `PrimaryConfirmationIT`, `PostgresOutagesIT.restartedPrimaryNeedsOneControlNodeOrTheOperator`, `AccessMonitorTest`.

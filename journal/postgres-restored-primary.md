# A restored PostgreSQL primary whose standby is ahead

**Problem.** A primary that is restored from a backup of the current epoch looks healthy. Its slot is usually gone, so status said "the copy is abandoned" and
advised dropping the standby's database, which held the only copy of the later commits. `migrate detach` passed too.

| Evidence that the standby is ahead | Result |
| --- | --- |
| **The standby's copy of the primary's heartbeat number exceeds the primary's own** | Used. It needs no privilege, and stays true after the slot is lost |
| **A heartbeat arrives at the standby with a number that it already has** | Used. It covers a primary that caught up before the driver looked |
| **The standby has received a WAL position beyond the primary's end** | Used. It covers a large loss while no leader wrote heartbeats, if the slot survived |
| **The primary has restarted since the sites were last found equal, and has no slot** | Used, as a possible loss. A restart keeps even an invalidated slot, and a base backup has none. `migrate recopy` already asked for `--accept-loss` in this state, but detach passed. A lossless failover without slots is held too |
| The standby's origin position against the position at which recovery ended | Not built. It is exact only until the first commit after the restart arrives, and reading it needs a superuser's grant |
| Hold every detach after a restart until the tables are compared again | Not built. An ordinary restart would then cost a full comparison before a step that deletes nothing |

The standby records the finding as its `copy_failure`, so it survives a change of leader. The operator's `abandon_copy()` replaces it, which releases the gate.
The primary stays open, because a failover to an asynchronous replica would otherwise always end in an outage.

**Still open.** A few commits that no heartbeat followed leave none of these traces if a snapshot of the file system has restored the slot too. The next comparison reports the differing table, and holds a cutover,
but not a detach. `RestoredPrimaryIT` has the expected failure.

**A false finding.** `MoveCommitRaceIT` failed once on a busy machine, with a commit that applied although its client got an error. The cause came earlier: the driver had
declared a healthy primary diverged, and had ended the move and so its commit markers. A WAL sender sends a commit once it is flushed, before the primary's other sessions see it.
A heartbeat that waited for a synchronous replica was thus visible at the standby alone. A higher number now counts only if it stays higher after a read with `FOR SHARE`, which waits for that
commit. `RestoredPrimaryIT.heartbeatThatWaitsForASynchronousReplicaIsNoDivergence` fails without the lock. The WAL position has no such window.

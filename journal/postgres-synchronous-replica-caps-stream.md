# A synchronous replica caps the stream below the write rate

**Found by** an independent tester of the site move.

**Open.** The fix below was built in 9a023de5 and removed, because it weakens durability.

**Symptom.** Each site had a synchronous replica 2 ms away. At 600 commits/s the lag grew without bound, so no cutover started.
At 940 commits/s, which is one of Dovetail's shards, it was 7, 14 and 21 s at intervals of 9 s.

**Cause.** [An earlier fix](postgres-target-failover-loses-commits.md) made the apply worker wait for the replica. It commits one transaction at a time, so its rate was at most one per round trip.

**What the wait protects.** The worker confirms to the slot what its own server has flushed, and PostgreSQL has no setting that makes it confirm only what a replica has.
So a failover of the standby can resume past a commit that only the lost server had. The audit and the comparison find that gap, and no cutover passes it. But the standby then needs a new copy.
The drain and a promotion do not depend on the worker's mode, because their own commits wait for the replica.

**The removed fix.** The worker still waits for each commit while it keeps up. A trigger on the heartbeats, which runs in the worker, compares their intervals at the two sites.

- Once the lag has grown by 100 ms, over at least three heartbeats, the worker waits only at each heartbeat, about every 40 ms. That is a group commit, and a replica that is cut off still stops the stream.
- When the lag stops falling, it waits for each commit again.
- If it then falls behind within 50 heartbeats, it stays in the group commit for 1,000.

A new worker waits for each commit, and no control node takes part. The catch-up after a site copy has no heartbeats, so it is asynchronous. The verification follows it.

At 940 commits/s on an overloaded machine, the lag was 11 to 24 ms, and the cutover passed.

| Option | Why not |
| --- | --- |
| Always apply asynchronously | Every move with such a replica would lose the protection, also one that keeps up |
| Return to single commits at once, every time | Built first. The lag was 88, 131 and 286 ms in three samples. Each return costs three slow heartbeats, and with 64 shards one would nearly always exceed the gate's 250 ms |
| Let the driver alter the subscription by the measured lag | It reacts in seconds, needs a leader, and each change causes an audit |
| Keep a second slot at the replica's position, and rewind the stream to it after a failover | It would close the gap. But the promoted server's worker connects and applies before the driver can act, and only a row trigger on every table could stop it |
| `remote_write` | It still takes a round trip per commit |

**Cost.** While the worker groups its commits or catches up after a copy, a failover at the standby's site can leave a gap.
The replica was cut off at arbitrary times. At 100 commits/s, the slot passed it in none of 15 cuts. At 940 it did in 3 of 30, by 12 to 35 commits.
After a real failover with such a gap, the comparison named a missing row and the cutover was refused. The primary keeps every write.
If the primary's site is lost too, a promotion is refused once the comparison has found the gap. Before that, it warns of uncompared tables, and loses those commits.
At that load the earlier stream fell behind without bound, so a promotion lost more. But a stream that is behind only for a moment now has this risk too.

**Decision.** The stream had to keep up with no weaker durability, and this design turns a stalled cutover into a possible loss after two faults. `SynchronousReplicaIT` now fails for any design whose slot passes the replica.
What stands in the way is PostgreSQL's single apply worker, and its feedback of the local flush position. Several subscriptions would commit in groups, but not in the primary's order.

**Wrong guess.** The heartbeats were to find the gap at once. A heartbeat waits for the replica, so no gap contains one.

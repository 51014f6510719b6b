# A restarted process still stopped its group beside a dead replica

**Found by** an independent tester of 0.4.0, in four ways. No write was lost. The group waited for the dead replica, or for `node trust-disk`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The kill just preceded a change of voters | The [boot record](boot-record.md) was used only if the own and the best log named the same voters. The entry that differed could not arrive without a leader | A majority of both configurations confirms the lineage |
| The kill fell between a new term and its sync | The record had the term, the disk did not, and so the disk counted as old | The replica adopts the recorded term, and gives up its vote in it |
| A peer had rebooted while the process was down | That peer heard only unconfirmed frames, and two followers exchange no others | `LineageAnnouncer` sends an empty frame to each member, at once and every 2 s |
| A node started in a container that shares `/dev/shm` | It deleted each record whose data directory it could not see | Only another cluster's record is deleted, if it is unlocked and a week old |

The admission rule is now one: a matching record that majorities of both configurations confirm, or else the peers' evidence, or else the operator.

**Options.** Announcing only once would lose the lineage with one frame. An acknowledgement would have added a field to every frame.
The empty frames bypass the stall and responsiveness estimates, where a prompt follower would have hidden a slow node.
Requiring the two configurations to be adjacent would stop a voter that was down during a whole swap.

**Not ruled out.** Another lineage may have been admitted under a third configuration between the two. It must have been unheard by both majorities for its whole life,
and the node must then return to its first machine, which has not rebooted.

**Tests.** `RestartBesideDeadReplicaTest` kills a second process after each simulator event of an election, a replacement with and without a snapshot, and a swap.
Without the fixes, 9 of its 13 cases stop. `BootRecordTest` and `BootMemoryDirectoryTest` have the single cases. The tester's four scripts pass.
`diskThatLacksAnAcknowledgedTermWaits` asserted the stop, and now asserts that the replica has the term before it sends anything.

**Wrong guess.** The first test of the rebooted peer passed without its fix, because the restarted process was confirmed before the peer's last poll.

## A repaired link was reported as broken

The new frames shifted a seed of `BrokenLinkScheduleTest`. A link that carries a message every few seconds kept its count of unanswered pings after its repair,
so a heartbeat that left beside the next ping named it. That ping must now time out first (`PeerLinkTest`).

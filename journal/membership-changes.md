# Membership changes and lost disks

Two simulator seeds showed a membership change that Raft allows but that lowers what the group survives.

## The control group shrank when it moved (seed 49993)

The voters moved to site B while two of its five control nodes were behind. Those stayed learners, so that a dead node could not
block the next switch, and the group ended with three voters. Two empty disks then stopped it, and the two learners could not help.

| Option | Verdict |
| --- | --- |
| Count only actual voters in the fault model | A weaker test. |
| Keep the old voters until all five are healthy | One dead control node would block every rollback and the detach. |
| **Promote the failed minority too** | Chosen. The group has the same size and tolerance at either site. |

The cost is the one that any group has: while one of three voters is dead, a restart of a second waits for it. `node remove` ends that.

Only a swap of voters and learners promotes a failed node, and only while a majority of the new voters is healthy. A replacement at the
same site waits for the new node. It used to remove the old one anyway, which left two voters.

**The first fix had a bug**, found by 1 of 20,000 seeds of the Raft simulation. It promoted a failed learner that had never received an entry. One lost disk
then made a majority of empty logs, which waits for the operator. A configuration now names the learners that have never caught up, and a swap waits for those.
The leader's own memory would not do: after an election, every dead learner would look new.

Tests: `MembershipChangeTest.swapWithTwoFailedLearnersStillToleratesTwoEmptyDisks` and `swapWaitsForALearnerThatHasNeverCaughtUp`, `CutoverTest.deadControlNodeAtEachSiteBlocksNoSwitch`,
`PlacementTest.controlVoterIsNotRemovedWhileItsReplacementIsDown`.

## A replaced voter revived its membership (seed 3484)

{4,5,6} became {4,6,13} while 6 was cut off. Then 5 returned on an old disk, 4 on an empty one, and 13 was paused. Nodes 4, 5 and 6
polled each other, found no trace of the change, and elected a second leader of one term. Only one of the three *current* voters had lost its disk.
The first response was to count 5 as damaged in the fault model, which hid the bug.

| Option | Verdict |
| --- | --- |
| An empty disk recovers only through a leader | 5 and 6 are a majority without it, and the schedule also works with an old disk on 4. |
| An incarnation id per disk | A copy of a disk has the same id. |
| Confirm the membership with the control log | A restarted shard would then need a control quorum, and the control group has nobody to ask. |
| **Remove a voter only once the others hold the change** | Chosen. |

A voter now leaves only when f + 2 of the 2f + 1 target voters have synced the configuration that added its replacement. One of them
is the replacement, so f + 1 were voters before. Recovery polls all voters of the old membership, at most f of the current voters have lost
their disks, and so one answer names the new voter, whatever the disk of the removed node holds. The simulator has its stricter fault model again.

The cost: with three replicas, a drain does not finish while another replica of the shard is down and has no replacement.
The rule uses the synced index, not health, because a follower counts as healthy for an election timeout after it is cut off.

Test: `RestartRecoveryTest.replacedVoterOnAnOldDiskDoesNotReviveItsMembership`, with an old and with an empty disk.

## What no protocol can do

Let two or more voters of a membership M be replaced. Compare two executions, in both of which M's nodes reach only each other and one client:

1. Nothing was replaced. M's nodes lose power and restart.
2. The replacements happened, and the new membership acknowledged a write. M's nodes restart on the disks that they had in execution 1.
   With three replicas at most one of them is still a voter, so only a minority of the current voters has lost its disk.

M's nodes have the same disks and receive the same messages in both, so they act alike. If they resume, they answer a stale read in
execution 2. If they do not, a group whose voters all run, with intact disks, stays down until it reaches some node outside it. For a shard, that puts
the control log on the data path. For the control group, a primary site would not restart without the standby site. And an outside node only
enlarges M: its disk can be restored too. A clock does not separate the two either, since a power loss can last any time.

So this stays a stated limit of P7. It takes old or empty disks on a majority of M at the same time.

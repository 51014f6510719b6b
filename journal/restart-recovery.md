# Restart recovery

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A node restored from a backup, or started on an empty
directory, has forgotten some and cannot tell. So every start is treated as a possible loss. The fault model is that any number of
replicas may restart, and that only a minority has really lost state and not yet caught up.

## Options

| Option | Verdict |
| --- | --- |
| Trust the disk | Two schedules in `RestartRecoveryTest` then diverge or elect a leader without a committed entry. It remains as `node trust-disk`. |
| Rejoin under a new id | It needs someone to know that the disk is old. |
| Recover through the leader only | A site that loses power as a whole has no leader, and never returns. |
| Recover by polling all voters only | With five replicas, one dead node would block every restart. |
| **Both at once** | Chosen. The cost is that one dead and one restarted replica of three stop their group until the first returns. |

Both ways end in the same two facts: a term that counts as already voted in, and a *floor*, a log position behind which the replica
supports no candidate. With those it may count toward quorums while it catches up.

## Changes to the starting design

| Starting rule | Problem | Now | Found by |
| --- | --- | --- | --- |
| Catch up to an entry that holds the nonce | A snapshot can skip that entry. | The leader appends a no-op, and reports its commit in a message that carries the nonce. | Reasoning |
| Poll once | The best log heard may end in unsynced entries that then vanish, and no candidate can reach it. | Polling continues until the replica has caught up, and keeps the lowest floor. | Reasoning |
| One answer from each member | With five replicas, two holders of an entry can lose their disks one after the other, and each answer while empty. | Two successive polls must return the same nonces. | Reasoning |
| Poll the newest configuration | It may be an uncommitted removal of the only other holder of an entry. | A removal names its departing voter, who must answer until a second entry clears it. | Reasoning, then a scripted test |
| Poll all members | Learners at the other site would block a restart. | Only voters must answer. | Reasoning |
| A removed replica is deleted | Opened again, it would help an old disk to revive the old membership. | Deletion keeps the term and the membership that excluded the node. | Reasoning, then a scripted test |
| Any answers count | Two empty disks of three would silently adopt the third log, which may be behind. | A majority of empty logs waits for the operator, unless a surviving leader refills them first. | Reasoning |
| Founders skip recovery | A copy of the pristine directory is the oldest possible disk. | Founders recover too, so a new group needs all its voters once. | Reasoning |

Two related rules: a follower itself tracks how far its log matches the leader's, since the leader's record may describe a
disk that is gone; and a vote names a random ballot, since a candidate can campaign twice in one term.

## Wrong guesses and bugs

- The first rule required a majority of *non-empty* logs. The system simulator wiped one of two voters, which stopped the group for good.
  It is enough that the empty logs are no majority.
- A node with no replica of a group stayed silent, because it may be a member that left long ago. The system simulator wiped a voter
  whose replica was then reassigned, and restarted a second one, which waited forever. Such a node now answers. The answer counts only if the
  poller's target membership excludes that node and a majority of the target's voters has answered too.
- The Raft simulation (1 of 12,000 seeds) found a leader that needed a snapshot and waited for its last entry to commit before handing over, while
  the followers needed a snapshot from it to commit. An unhealthy leader no longer waits. The first fix missed two more waits for a
  commit: before any handover, and before a follower counted as caught up.
- **Lost entries**, found by the system simulator. With voters {1, 2}, node 2 added 3 and committed with 3 alone. It restarted on an old disk, polled only 1,
  and elected it. The reasoning had assumed that another old voter holds each committed configuration, which needs three voters. A promotion
  now takes two entries, and the old quorum commits the first, which names the new voter. A sole voter has nobody to poll, so its disk is always trusted.

## Can the tests fail?

Each guard was removed in turn.

| Guard removed | Random seeds failing, of 1,000 | Scripted tests failing |
| --- | --- | --- |
| The floor | 143 | 2 |
| The ReadIndex quorum | 143 | 2 |
| fsync before acknowledgement | 3 | 3 |
| Ignoring acknowledgements before admission | 0 | 3 |
| Committing only through an entry of the current term | 0 | 2 |
| Adopting the polled term | 0 | 1 |
| The departing voter | 0 | 1 |
| The second poll | 0 | 1 |
| The ballot id | 0 | 1 |

Random faults rarely reach these schedules, which is why they are scripted.

**Wrong guess:** that the ballot id guards against a vote for a longer log that the candidate has since lost. The floor already covers that.
The schedule that fails without it has a *pre-vote* for a term arrive after an old disk has made the candidate campaign for that term again.

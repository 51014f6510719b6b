# Recreating a standby

## Problem

With all three standby nodes restarted on old or empty disks, 0.1.0 never resynchronized, and no cutover passed its gates. There were five causes.

| Disks | Cause | Now |
| --- | --- | --- |
| Old | The sender kept the highest position and term that it had ever been told. | An acknowledgement that goes backward starts a probe. The standby answers after a ReadIndex round, which a deposed leader cannot. |
| Old | The control leader ignored reports with a lower term for the rest of its own term. | A report older than 1.5 s orders nothing. |
| Old, from when the site was the primary | It took itself for the primary, served reads, and ignored the stream. | A leader that lacks the seal of a decided cutover serves nothing, and asks to be recreated. |
| Mostly empty | Restart recovery rightly refuses a majority of empty logs. | The primary recreates the group. |
| Empty, at site A | The initial epoch names site A as the primary. | A recreated group is a standby until its copy arrives. |

## Options for an empty group

These were compared by reasoning; only the last was built. The deciding schedule: three volumes fail to mount, the standby is rebuilt and
becomes the primary, and then one old volume returns. That is one old disk, which P7 covers.

| Option | Verdict |
| --- | --- |
| Bootstrap again at term 0 | The old disk has other entries at the same terms and indexes. It acknowledges entries that it lacks, or wins an election. |
| One replica becomes a sole voter and adds the others | A sole voter's disk is always trusted, so one backup from that moment splits the group. |
| Install an empty snapshot at a far higher term and index | Surviving old replicas adopt the term and go on with their short log, which the new replica takes as already stored. |
| The control log decides | It needs a control quorum, and a standing order would apply again after the site has become the primary. |
| **Incarnations, each with its own billion terms** | Chosen. A replica that sees a later one is deleted, so no log crosses over. No Raft format changes. |

The primary logs the new number as a change, which is possible only while it is unsealed. Batches and copies carry the number, so an
earlier incarnation never gets a later seal. A delayed permit can therefore destroy only a standby, and a false alarm costs one site copy.

A standby that merely went backward is not recreated: its old rows are better than none if the primary is lost during the copy. [Timelines](abandoned-standby-log.md)
keep the disks of its abandoned log out.

## Findings

The first 400 seeds with the new faults had 11 failures of `IDENTICAL_LOGS`, all in the check itself: after the standby was reverted it had
forgotten the whole log, and took a replay of older entries for a gap. It now returns to its own state at the time of the backup. 600 such seeds then passed.

Seed 8105 of a later run stopped for good: a standby's log activated a copy that none of its reverted disks had, so every replica waited for a snapshot from another.
Manifests that are older than the logs on all standby nodes do the same. A leader that sees this on every voter now reports the group as lost.

A new node that heard its peers' empty logs once, and then nothing, kept that answer and had a forming standby recreated. Such an answer now counts for two election timeouts.

About one seed in 2,000 later failed because a delayed `Append` of the abandoned log reached the reverted group, which had reused its term. The simulated network
delivers messages to a restarted process. TCP does not, and every possible relay stops with the site, so the fault dropped those messages until timelines made that unnecessary.

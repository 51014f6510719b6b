# A disk from an abandoned log rejoined its group

**Found by** the project's own review of standby recreation.

**Symptom.** All disks of a standby were restored from a backup. Later one of them was restored from a newer backup, made before that restore.
That replica applied other commands than its peers at the same indexes, or exited with a position gap.

**Cause.** The restored voters used the same terms again, and Raft takes equal terms and indexes for equal entries.
The control log avoided that with terms from the clock, which repeat if a clock is wrong.

**Fix.** A leader that has seen no commit since its start begins a *timeline*: its first entry adds a random id to the configuration, which keeps the last 64.
Every restore of a whole group leads to such an election. Applying the entry triggers a checkpoint, so a restarted replica knows that it is committed.

- An append names the leader's last timeline. A follower with another one fetches the leader's list first.
- Entries of the terms from the first differing timeline on never match, so they are replaced like any uncommitted ones.
- If one of them is committed, the replica is *abandoned*, and follows nobody. A standby replica or a control learner then deletes itself and is rebuilt.
  A primary's replica or a control voter waits for the operator: it may be the only copy of what a mistaken restore discarded.
- A log that lacks a committed timeline gets no vote and sets no recovery floor, however high its terms are.

| Rejected, by reasoning | Why |
| --- | --- |
| A new incarnation whenever the standby goes backward | A new primary leader cannot always tell. It also drops the old rows, and covers no other group. |
| Terms from the clock in every group | A restored virtual machine can repeat its clock. |
| Random terms | The abandoned log wins an election if its term is the higher one. |

**Tests.** `OldDiskScheduleTest.standbyDiskFromAnAbandonedLogIsReplaced`, `RestoredControlLogScheduleTest`.

**Cost.** One number per append. After a restart of a whole group, one round trip and one checkpoint per replica.

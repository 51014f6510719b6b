# Detach abandoned the only copy

**Symptom.** After a cutover, the new primary was lost. `migrate detach --yes` committed, and retired the standby, which held every commit.

**Cause.** The gate `epoch-active` stays open once every shard has acknowledged the epoch. Nothing else asked whether the primary still runs.
A rollback from expand to baseline ends the stream too, and had the same gap.

**Fix.** Every step from a replicating epoch to one that does not replicate passes `PrimaryCheck`.

- The gate `primary` needs a recent status of each primary shard, with the active epoch.
- A status counts as recent for up to 3 s, which is longer than it takes to type the command. So the step also needs the answer to a probe that was sent after the command.
- Detach is refused once the gate has been closed for 5 s. An immediate refusal would also hit a leader election. A rollback keeps waiting, as at its other gates.

The cutover's preflight did not fit. It asks both sites, and the standby may be gone. Its result also counts for one instant, which need not fall into the 100 ms in which a poll confirms an irreversible step.

**What remains.** The primary can die between its answer and the commit, about a second at most. No protocol can exclude that, just as it can die right after the commit.

**Tests:** `LastCopyTest`, `PostgresDetachIT`.

**A gap that an independent test found.** A new leader does not know that the current epoch was once active. It took a primary that had returned with an empty database for one whose expand was still pending,
and let a rollback to baseline end the stream. The gate now also requires each primary shard to have its standby's epoch. If the standby does not answer either, the rollback still passes; it deletes none of the standby's rows.
Recording each activation in the control log would close that too, at the cost of one more commit per epoch; that was not tried.

**That first fix was incomplete,** and its own test showed it: a new leader passed the gate before any standby shard had reported. It now waits 3 s for those reports if a primary shard lacks the epoch.

**Three more finds of the independent tests.**

| Find | Fix |
| --- | --- |
| A primary that was restored from a backup of the same epoch was detached, and the next contract deleted the standby's later writes | A diverged shard closes the gate. PostgreSQL reports no such state, so there it is still open |
| The gate kept a rollback from superseding a pending start, although the standby had no copy | While an epoch is pending, only a standby that is ahead closes the gate, and no probe is needed |
| The primary crashed between its answer and the detach. The standby was retired at the new epoch, so the primary looked like an old copy | No probe can close that window. The standby is retired only once the primary has the epoch |

**A regression of the divergence rule.** `RestoredSiteIT` waited without end: its standby site is lost for good, and the primary still reported the divergence. The rule now holds only while the standby shard answers.
So a diverged standby that is merely down can be detached, and a later contract purges it once it returns. Status tells the operator to save its disks.

A second independent test detached a restored primary before it had connected, and so before it knew of the divergence. A connecting primary whose position is behind its standby now counts as diverged. One that has already taken more new writes than it lost still passes in that moment.

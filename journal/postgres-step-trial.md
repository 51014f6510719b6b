# Irreversible epochs committed although their DDL could not run

**Found by** independent testers, on 0.4.0, and by a review of the gates.

**Symptom.** Every gate was open, the epoch committed, and then it stayed pending or stopped the stream. No rollback can follow such an epoch.

| Trigger | Effect |
| --- | --- |
| 1,100 partitions | Contract failed with `out of shared memory`, and each retry stalled the table |
| A column of the table's row type, or a typed table | Contract, or the start, could not add its column |
| A required composite column with a null field | The purge could not validate `CHECK (x IS NOT NULL)`, and updates of that row failed |
| A function on a domain that 0.3.0 had reserved, or an index name in both schemas | Cleanup could not move the table back |
| A view at the standby on the new shape's view | Cleanup stopped the stream |
| Another table's copy | Its worker replayed older changes of the plan's table, met a dropped column, and failed for good |

**Cause.** The gates predicted the DDL's outcome from a list of known obstacles, at the primary only. A trial existed only for the contract of some operations, and it passed if it took over 2 s.

**Fix.** `StepTrial` runs the script of every contract, cleanup and discard, and undoes it: first at the primary, and then at a reachable standby that has a copy. The command's request carries the epoch that it would commit.
The gate stays closed while that standby copies a table or lacks the previous script. `StreamSetup` starts no table's copy while such a command waits.
`plan check` now names the row type and the typed table for every plan that adds a column, and cleanup's gate names the domain's dependents and the names that collide. The check is `IS DISTINCT FROM NULL`.

| Question | Options | Choice |
| --- | --- | --- |
| How to predict the lock table's use | Estimate it from the partitions, or run the DDL | Run it. The limit is the server's free shared memory, which no setting gives |
| When to run the trial | At each poll, once per command, or also after DDL | Also after DDL, since a command can wait for an hour. A `TRUNCATE` changes the catalog too, so from the fourth equal outcome on the delay doubles, up to 320 s |
| How to keep a copy from starting after the gate | Let the apply worker wait for it, let the installer ask the standby, or start none while the command waits | The last. A copy needs the apply worker to finish, and an installer that waits leaves the epoch pending |

**A trap.** The server counts a dropped trigger even if the drop is undone. The standby would have taken the trial for an unseen drop, and verified every table again before a rollback of the cutover. `try_step` adds its own count to `twoshape.drop_counts`.

**Mistakes.** The first version read the sum of 64-bit hashes as a `long`, which failed every trial.
An independent tester then found that an event trigger which logs DDL to a table failed every trial, because the test for writes of the plan's SQL saw its insert. That test now yields to an enabled event trigger, and the standby's trial has the apply worker's replication role.
The wider check of the row type first refused a mere domain over it too, which `PositionalFunctionsIT` showed. Without a replaced column, only a stored column counts.

**Cost.** Each of these steps takes its lock twice. With 1,100 partitions on a busy machine, the failing trial blocked the table for 4 to 6 s. A new table's copy waits for the command, and contract waits for a running copy.

**Still open.** DDL between the last trial and the commit can leave the epoch pending until that DDL is undone. A cleanup with over 500 reserved domains has only the gate's own checks, because one transaction cannot drop them.

**Tests.** `IrreversibleStepIT`, `MovedTableIT.cleanupWaitsForWhatKeepsTheTableFromMovingBack` and `CleanupKnownIssuesIT.dependentViewAtTheStandbyBlocksCleanup`.

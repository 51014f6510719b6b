# A restored PostgreSQL primary was steered from the control log

**Found by** two independent testers, of the operator's tools and of the move.

| Backup | Restored into | Symptom |
| --- | --- | --- |
| Just before contract | The end of the purge | Status said contracted, cleanup did nothing, and 500 g was stored as 500,000 g |
| With a lossy row that was corrected later | Contract | The row was contracted, and cleanup dropped its old value |
| During the conversion | Backfill or later | The epoch stayed pending, and no command left that state |

**Cause.** The installer planned each epoch from the control log, as if the database had taken every earlier step and passed its gates.
A finished migration has no plan in the log, so the script was empty. Only the orchestrator counted lossy rows.

**Fix.**

- `ReplaySteps` derives the missed steps from the database's own record, which has the plan. Each is installed as an epoch with a number that the database has skipped, so the fences of batches work as usual.
- `StepChecks` makes the database refuse a contract without its own count of lossy rows, the end of an unfinished purge, a discard with an unrepaired bypass, and a finished table that still has triggers. A replayed step also looks for dependent objects.
- `PendingEpoch` gives the workers the orders for whatever the refused step waits for.
- A backup that lacks the plan or the last cutover is refused, with the epoch that a usable backup needs.

| Option | Result |
| --- | --- |
| Keep every epoch in the control log | Rejected. It grows with each plan, and would not help a log that an earlier release wrote |
| Run the steps under the current epoch's number | Rejected. A batch of one step could commit in the next, and the stream's setup would start too early |
| Replay any gap without the operator | Rejected. A restore may be meant to recover dropped columns, so a gap above two epochs still needs one `UPDATE`. The statement of 0.4.0's manual works too |

**Wrong guesses.** The first planner took the oldest attempt first, and moved only the tables that needed an intermediate state. The property test found both:
a discard can follow a later attempt's contract, and the tables of one attempt must keep one stage.

**Cost.** Installing an epoch outside a cutover takes a few more queries. After a lost connection inside a cutover, the installer polls the database before it opens it.
A contract that was pending at the upgrade counts the lossy rows again.

**Tests.** `EpochRestoreIT` restores each site and the control log from each earlier backup of four histories into each later one. `RestoredContractIT` has the lossy row, and `ReplayStepsTest` random histories of two tables.
The driver's tests have no orchestrator and never ran the gate `lossless`, so their contracts now carry `--accept-loss` unless the test counts the rows.

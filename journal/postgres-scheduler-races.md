# Races between the driver's steps, commands and DDL

**Problem.** Three full runs of the PostgreSQL suite in a row each failed one or two of 828 tests, and never the same one.
The driver had just changed from a thread per step to a scheduler that runs a shard's inspections in turn. Steps that used to win a race by a few milliseconds could now come seconds later.

**Method.** The suite ran in a loop, at a load of 60 to 130 on 32 cores. Each race then got a test that forces it, mostly with an open transaction, and that fails without the fix.
The driver's warnings in passing runs showed further races that no test had met yet.

Five plain runs all passed, and so found nothing. A temporary patch then delayed 1% of the statements by up to 120 ms, 5% of the steps by up to 700 ms, and 10% of the tests' waits by up to 500 ms.
Its first two runs found four races: the refresh, the dump, the standby's marks and one in a test.

## A refresh that kept the new primary closed

A refresh of a materialized view at the standby read `twoshape.fence`, and so held a lock that the handover needs. The seal cancelled the refresher only if one of its statements was running.
A step between two statements went on to start the refresh, and writes then stayed paused until it ended: 90 s in the test, which blocks it.

The refresh now reads the control row, so even a frozen worker's refresh delays no handover. The seal also cancels the step wherever it is.

## Conflicts in the catalog

| Symptom | Cause | Fix |
| --- | --- | --- |
| `migrate recopy` failed with `tuple concurrently updated` | `ALTER SUBSCRIPTION` reads its row before it takes its lock. The driver's refresh cannot run in a transaction, so the control row's lock did not order the two | `alter_subscription()` takes the subscription's lock first. That alone passes the test |
| `twoshape ddl` refused the `DROP` of a temporary table as a change of the schema | It compares the catalog's hash before and after a statement, and so sees other sessions' commits too | After a refusal, it undoes the statement and hashes again. If the hash still differs, it repeats the transaction |
| A file's `GRANT` or `REVOKE` failed beside an `ALTER TABLE` | Neither waits for the table's lock, so no lock of the driver can prevent this | The file's transaction is repeated |
| A plan's inspection failed while the driver dropped an index | PostgreSQL's functions that describe an object read the newest catalog | The inspection is repeated |
| A plan's check right after a rollback reported `restore-differs` | The driver dropped the earlier attempt's objects between the check's read of the catalog and its dump | A check with findings reads the catalog again, and is repeated if that has changed |
| A `NullPointerException` in a step's log | A table's columns and its key came from two statements, with a rename between them. A swap of two names gave the key the wrong type | One statement reads both |

`DatabaseException.isConflict` now defines what may be repeated, and `Conflicts` repeats it. They replace three loops with different conditions.
The tests' sessions use them too, except those of the application's role, which must never meet a conflict.

One conflict remains. `pg_partition_tree()` locks the partitions but not their table, which a later function of the same query may lock.
A `TRUNCATE` takes these locks in the other order, and was once the victim of that deadlock, in a test's open transaction. The test now repeats its transaction.
A lock timeout below `deadlock_timeout` in every inspection would make the driver give way. It is untried, and would also end the inspections' waits for the control row.

Wrong guesses:

- The failure of the recopy was first blamed on the test's `ALTER TABLE`, one line earlier, and so on the driver's grants. That statement only made the driver refresh its subscription.
- The refusal was first blamed on a flush of the statistics counters. The server flushes none inside a transaction.
- The tests first repeated every error with the code `XX000`. Extensions use that code for bad input, so `isConflict` also matches the message.

An exact answer to "has this statement changed the schema?" would need the hash of a second session, before and after each statement. That triples the hashing while the statement holds its locks.
A needless replay is harmless, so only a refusal pays for the second hash.

## Steps that overtake `ShapeMaintainer`

[An earlier entry](postgres-bypass-before-first-record.md) found one lost value of this kind. This is the audit of the maintainer's other repairs.

| Repair | If a gate or a cutover comes first | Now |
| --- | --- | --- |
| Queue the rows of an attached partition | **A stale value stayed after contract.** The standby marked the partition without queueing its rows, and then became the primary | The cutover's inspection makes this repair at the primary |
| Mark the standby's partitions, whose marks the copy lacks | The marks changed the catalog after the gates had opened, and the standby refused the seal | The cutover's inspection makes this repair too |
| Restart the scan after a new primary key | A row that had failed its conversion no longer counted, because its entry had the old key | Such an entry closes the gate |
| Report an application's subscription | Contract did not wait for it | Contract checks it under the table's lock |
| Record the view's defaults, drop a detached partition's counter | No row depends on them | Unchanged |

The first test of the partition attached a new table, and failed for another reason: the catalog gate saw that only one site had given it a counting trigger.
Only a partition that is detached and attached again keeps that trigger, and passed the gate.

`RepairRunner` serves the maintainer and the cutover, whose own copy lacked two checks. The cutover now reads the layouts only after the catalog's hash has changed.

## Stale state

- **A verification under the previous copy's id.** Just after a recopy, the controller still said that the standby streams. The worker now reads the standby's copy id before each round.
  Sending the id with the worker's assignment cannot replace that read: until the controller notices the empty standby, the assignment and the primary both still have the old id.
- **The throttle's trigger.** Its drop counted as that of an unknown trigger if no inspection had seen it, which invalidated every table in 33 of 60 runs of one test. The driver now records the trigger before it drops it.

## The tests' own races

- The fixture waited without end for a seal that a database had refused. It now aborts and repeats it, as the orchestrator does, up to four times.
- Four tests required an empty list of problems right after DDL, although a step that meets DDL reports its error for 250 ms. They now wait for the empty list.
- Three tests read the gates twice, and expected the same answer. Another took a gate's first mention of a constraint for its failure.
- One test took a replication origin as soon as its worker had left `pg_stat_subscription`, which precedes the origin's release.
- The fixture could close its event loop before the message that stops the worker's jobs. About 30 such jobs per run then polled until the JVM ended.
- **The JVM was killed 30 s after the last test.** No test dropped its databases, so the shutdown hooks had to delete over 1,000 of them, with up to 1.8 GB per server. Each test now drops its own.

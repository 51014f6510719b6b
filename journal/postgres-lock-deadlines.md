# Locks that block clients had no common bound

**Found by** independent testers on 0.4.0, and by a review against PostgreSQL's source.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 1.2 million queued rows, the step to dual-shape blocked the table for 85% of the time | It looked up the row of every entry under the lock | It scans before the lock, and records the snapshot. Under the lock it reads only the entries of later transactions, and starts again if there are over 10,000 |
| With 2,200 partitions, a start or a rollback never finished | Each attempt ended at the statement timeout of 5 s, and was repeated at once | After one timeout the step gets 60 s. A rollback uses its fence instead |
| A failing step blocked clients for most of the time | The delay was always 250 ms | `InstallBackoff` waits four times as long as the attempt took, up to 8 s |
| Ten partitions waited 360 ms under a timeout of 50 ms | `lock_timeout` applies to each lock | `lock_partitions` gives each the time that remains |
| With `deadlock_timeout = 5s`, autovacuum held contract for ever | A request cancels it only after that time, and the driver waited 2 s | The wait is derived from that setting |
| After a bulk load, one open writer stalled the others for 6.5 of 10 s | Repairs of triggers waited 500 ms, and named no holder | They use `change_table` |
| With a unique index on a split field, refinement waited for a foreign key's lock, and deadlocked with clients | It skipped only rows that conflict with `FOR NO KEY UPDATE`, and its update needed `FOR UPDATE` | It takes the lock that the update needs, and waits at most 50 ms for an equal value |
| A cancelled statement continued, and committed | The server notices a closed socket only if it checks | Each session sets `client_connection_check_interval` |

**Options for the backoff.** A doubling delay would also slow a step that needs many attempts to meet a gap between transactions, while contract keeps the old shape closed. A delay that is proportional to the attempt leaves the default of 50 ms in 300 as it was, and bounds the share for any other timeout.
A cancel request instead of the check interval needs a new connection, which a dead leader cannot open.

**A mistake.** A repair first called `change_table` for each partition in turn, and so waited 2 s for a vacuum while it held the table's lock. An independent tester found that. Every such wait now precedes the first lock that blocks a client.
That tester also saw a repair deadlock with ordinary writers for 30 s, because it locked partitions before their table. It now has the clients' order.

**Cost.** A step takes effect up to 8 s after its obstacle has gone. A constraint on a partitioned table now waits for its readers too. A table whose unique index has a new or a generated column is converted by the slower path, and skips the rows that a foreign key has locked.

**Still open.**

- Enabling the old shape drops triggers, and so waits for every reader. Fencing the new shape first would leave neither version able to write.
- A `BEFORE UPDATE` trigger makes PostgreSQL choose a row's lock by the assigned columns, so a save of an unchanged unique value conflicts with foreign keys. The trigger is what translates the write. A warning would refuse a very common schema, and fix nothing.
- No order of requests gets two tables from transactions that take them in both orders without a break. Only ending a client's transaction would.
- A repair of several partitions has one timeout for each. With one for all, its own work would leave the last partitions no time to wait.
- A step on thousands of partitions still holds its lock for seconds, because it replaces each partition's triggers.

**Tests.** `LockDeadlineIT` and `InstallBackoffTest`.

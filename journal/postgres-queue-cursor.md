# A cursor for the refinement queue

**Problem.** Each poll scanned `twoshape.queue` from its start. A long snapshot, such as the site copy's, keeps the deleted entries. With the dead entries of one and two hours, refinement fell from 11,000 to 1,900 and 1,100 rows/s, and the median delay rose from 12 to 139 and 207 ms.

**Options.**

| Option | Why not |
| --- | --- |
| A sequence as the key | It changes the application's `lastval()`, and a cursor would skip an entry that commits late |
| A cursor at the oldest running transaction | One long writer would bring the scans back |
| A new column with an index | A second index for each write, and a change of a replicated table in the middle of a move |
| `NOTIFY` from the trigger | It serializes commits, and fails in a prepared transaction |

**Decision.** An entry's id starts with its transaction's id, so the primary key is the order. The cursor is the first pending id, together with the transactions that were open at that snapshot. An entry that commits late belongs to one of those, and each has its own index range. The random ids of format 2 need no migration, because the cursor starts at zero and passes no pending entry. It starts again after each epoch and each error, since another server has other transaction ids.

**Result.** One run, on a heavily loaded machine:

| Dead entries | Backlog, rows/s | Server µs per row | Median delay, ms | Longest delay, ms |
| --- | --- | --- | --- | --- |
| None | 5,200-6,400 | 110-123 | 20 | 38 |
| One hour | 3,400 | 138 | 23 | 2,205 |
| Two hours | 4,700 | 108 | 19 | 2,134 |

The cost per row no longer grows. The longest delays are probably the queue's `VACUUM`, which still reads the dead entries. It now takes at most a tenth of the job's time.

**Cost.** An idle shard polls less often. The interval grows from 10 ms to 200 ms within 5 s of the last entry, so the first write after a silence waits longer for its split.

**Batches.** At 470 rows/s, polls every 10 ms took 1,300 µs of server CPU per row, and polls every 100 ms took 228 µs with a delay of 118 ms. Polls are now 50 ms apart, their statements keep one plan, and the table's foreign keys are not read for each batch. The vacuum has a session of its own, and at most 1% of the time. [The measurements](postgres-bulk-measurements.md) have the result. The cost is that a new-shape patch meets unsplit text more often, and must then retry.

**Open transactions.** The benchmark showed polls of up to 4 s while one transaction held millions of uncommitted entries. Each poll visited them all. A transaction's range is now read only once it has ended, and the cursor returns to a large one.

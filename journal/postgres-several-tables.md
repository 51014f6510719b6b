# Several tables in one plan

**Problem.** An application's release usually changes several tables, and a cluster runs one migration at a time. So a user needed one deployment per table. A column that another table's foreign key references could not be replaced at all.

Only the locks were measured. The other choices were decided by reasoning, and `SeveralTablesIT` tests the result.

## The epoch

Each table keeps its own `Migration`, with the whole plan's text and the same attempt number. The epoch's format is therefore unchanged, and a stored one-table epoch is the case of one.
A file is split into one document per table, which the existing parser reads. Discard and cleanup find a plan's tables by their shared attempt.

## Whose queue entry is it?

The attempt used to identify the table, and two tables can have the same key.

| Option | Result |
| --- | --- |
| One attempt number per table | Rejected: attempts are epoch numbers, and `ended_attempt` compares them |
| The table's name in the key's JSON | Rejected: two tables that were rolled back separately keep their recorded, unqualified key names |
| A column `table_number`, null in entries of earlier formats | Chosen. An earlier format's attempt had one table, so null is unambiguous. A later attempt sets the column when it adopts an entry |

## Locks

A fixed order of the tables prevents deadlocks only if the application has the same order. With the opposite one, every attempt waits for a transaction that waits for the driver.
One timeout per table would also let a client wait for their sum.

`lock_tables` has one deadline. A round that cannot get a later table rolls its subtransaction back, which releases the others, and the next round starts with that table.
A later table gets half of the remaining time, and none if one of its holders already waits for the driver. It never waits beyond 90% of `deadlock_timeout` from the round's start, because the client would then be the victim.
Queueing for all tables at once would need a session per table, and the server would see the cycle only after `deadlock_timeout`.

Eight clients each inserted into three tables per transaction, with 2 ms after each insert. The lock timeout was 100 ms. Each cell is one run of 40 attempts, on a machine at a load of about 120.
No client got an error.

| Clients' order, and mean pause between transactions | `LOCK a, b, c`: successes, longest transaction | `lock_tables` |
| --- | --- | --- |
| All c, b, a; none | 0, 124 ms | 40, 66 ms |
| Half in each order; 100 ms | 30, 111 ms | 40, 78 ms |
| Half in each order; 30 ms | 10, 126 ms | 28, 73 ms |
| Half in each order; 10 ms | 4, 129 ms | 12, 82 ms |
| Half in each order; none | 0, 130 ms | 0, 76 ms |

The last row is unsolved. Whichever table the driver holds, some client has another one and waits for it. A lock queue cannot admit that client and hold back a new one. Holding transactions in the pooler could.

## Foreign keys between new columns

A declared key is compiled on a scratch table, at a time when the referenced column does not exist or is not unique. Putting scratch copies first in the `search_path` would miss a qualified name.
So `PlanReference` parses the `REFERENCES` clause, and points it at a scratch table with only those columns. That table always has a unique key, so `plan check` looks for the real one separately.

Contract drops every table's old foreign keys first. Otherwise the parent's unique constraint cannot be dropped, or, in the other order, the parent would drop a new key that already has the old one's name.

## One view schema per table

The first design had one schema per plan. Cleanup, the retired names and the inner views all derive from the table's and the shape's names, also for tables of earlier releases, and a later plan may list other tables.
The cost of a schema per table is a longer `search_path`, which `access: table` does not need.

## Verification

A comparison that starts again used to reset the findings, which was right while only the first pass had any. With several tables it would have forgotten the earlier tables' lossy rows, so the whole run now starts again.

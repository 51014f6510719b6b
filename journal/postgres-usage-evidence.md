# Usage evidence leaves the clients' query path

**Problem.** In 0.3.0, a planner hook and a statement trigger matched each query's text against the table's name, with a SQL scanner of 230 lines of PL/pgSQL.
Every client paid for that. It still missed reads of partitions, `COPY` and inlined functions, and it had needed a patch for each new form of text
([word match](postgres-quiet-gate-word-match.md), [quadratic text](postgres-usage-quadratic-text.md), [commented EXECUTE](postgres-usage-commented-execute.md)).
The sampling of locks also took a parallel worker for an old-shape reader, because a worker locks the table and not the view. A busy report of the new version could hold contract for ever.

**What changed the question.** Contract now retires columns and leaves the table's name. Only a statement that mentions an old column fails, so only that needs to be found.

**Options.**

| Option | Result |
| --- | --- |
| Keep the hook, and match column names | It keeps the cost and the blind spots. Not built |
| `pg_stat_statements` in the driver | Finds partitions, `COPY`, cached plans and, with `track = all`, functions. It needs a preloaded library. Chosen where it is installed |
| `pg_stat_activity` in the driver | Needs no extension. An idle session still shows its last statement, so it sees more than running queries. It misses a statement that another follows within 250 ms. Always used |
| Count every written row | One table scan per row, also in a bulk `COPY`. Not built |
| Count in a trigger whose `WHEN` tests the session's pending count | One function call per session and second. The counts become lower bounds. Chosen |
| Let a new column's name outweigh an old one's in the same text | It would open the gate for an old query that joins a table with such a column. Rejected: a gate that stays closed shows its statement, and `--force` opens it |

**Cost.** Backend CPU per statement in µs, in dual-shape on PostgreSQL 18: unprepared single-row statements, 3,000 per run, six runs of each build in two alternating groups.
The machine was overloaded (load 70 on 32 cores), so only the direction is reliable. "Before" already has the row stamp.

| Statement | Before | After |
| --- | --- | --- |
| Old-shape update | 242-332 | 98-196 |
| New-shape update | 284-394 | 121-238 |
| Old-shape read | 30-80 | 26-35 |
| New-shape read | 124-155 | 51-79 |

The driver's own cost with thousands of entries in `pg_stat_statements` was not measured.

**Details that matter.**

- A row that moves between partitions fires an insert trigger. It has a stamp, so it counts for neither shape.
- An old whole-row save assigns the new columns too. Their counter runs after the guard that restores them, and tests for a changed value.
- A rollback refuses every write through the view, so the new shape also counts by `search_path`. That is only evidence, and decides no value.
- `pg_stat_statements` keeps comments and the literals of utility statements. The driver therefore redacts every text itself. After a backslash before a quote, or a nested comment, it cannot know where the literal ends, and drops the rest.
- Without `pg_read_all_stats`, other roles' statements are hidden. Such a session counts as a user of the old shape, since the alternative is a gate that opens without evidence.
- The planner hook stays only where a name is reused. There, a query would silently read the old meaning while the view is dropped.

**No fix exists** for a reader that names no old column, such as `SELECT *`: PostgreSQL records no use of a column.
[Disabling the old shape](disable-old-shape-and-cleanup.md) is the remedy for named readers that the sampling misses.

**The row store** had a related false alarm. A client aborts an abandoned write before its next write to that row, and the abort names the old write's shape.
It counted as use, so a client that had long changed to the new shape restarted the quiet period. An abort now counts for no shape.

**Tests:** `ShapeUsageIT`, `StatementStatisticsIT`, `StatementTextTest`, `AbandonedWriteScheduleTest.abortIsNoUseOfItsShape`.

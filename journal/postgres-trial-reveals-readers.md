# The trial of contract no longer revealed a reader

**Found by:** an independent reviewer, as a cost of [keeping the old names](postgres-old-names-until-cleanup.md).

**Symptom:** A job that only reads passed `disable-old-shape` and contract, and first failed at cleanup, which cannot be undone. `shape-quiet` misses some such jobs, such as one with `SELECT *`.

**Cause:** The old columns stay readable, because a free name can bind to an outer query.

**Fix:** On PostgreSQL 18, the trial renames each old column, and adds a virtual column under its name in the same transaction. Its expression casts the error's text to an integer, because a virtual column accepts no function of ours.
No name is free, and a read fails for every role. `pg_dump` skips a generated column. Enabling and contract drop those columns, and restore the names. The driver's own list of a table's columns leaves them out.

**Tables that stay readable.** The command names them, with the reason.

| Table | What a failing column would break |
| --- | --- |
| With `access: table` | The new version's `SELECT *` |
| With an old column of a user-defined type | A statement that is prepared during the trial, which keeps its types |
| With a view, a rule, a policy, a trigger or a function that may use the whole row | The new version's statements. `to_jsonb(NEW)` would silently have null |
| Partitioned | `ATTACH PARTITION` of a table that was not created `INCLUDING GENERATED`. The reviewer's design accepted that |
| In a publication | A subscriber, which knows the old name |
| In a site move | Nothing is known to break if both sites have 18. It was not built: the step's planner does not know the standby's version, and the export of a lost site was not checked |

**Wrong guess.** `SET address = DEFAULT` is the one assignment that a generated column accepts, and it has no effect. A trigger `BEFORE UPDATE OF address` was to refuse it, but fired for every update, because a `BEFORE` trigger makes PostgreSQL count each generated column as assigned. A statement trigger reads the text instead. If the view has that name too, the assignment passes in a transaction that has written through the view.

**Bugs of the first version,** found by an independent tester:

- Every failing column had the type `text`. A statement that was prepared during the trial kept that type, and still failed after `enable-old-shape`. The column now has the old one's type and collation.
- The statement trigger read the client's whole text for each statement, and took another table's `note = DEFAULT` for an old name. It now reads that text once, and only its statements that name the table.
- A view with `count(t.*)`, or a child table's trigger with `SELECT * INTO` from the qualified table, failed the new version. A function now keeps its table readable if it names it with the schema, or with a `search_path` of its own.

**Costs.** A `SELECT *` that was prepared during the trial must be prepared again, because the columns change. Enabling such a table needs its exclusive lock. A write that names an old column fails with `428C9` instead of `55000`, and a read with `22P02`. A view that is created on an old name during the trial holds the next step until it is dropped.

**Tests:** `DisabledOldShapeIT.readOfTheOldShapeFailsOnVersion18` and `tableWhoseWholeRowIsUsedStaysReadable`. In `StragglersIT`, the read of the plain table now must fail during the trial.

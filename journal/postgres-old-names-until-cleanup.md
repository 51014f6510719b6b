# Old columns keep their names until cleanup

**Problem.** Release 0.4.0 closed the old shape by renaming its columns. That frees the names, and SQL gives a free name another meaning instead of an error.
Four bugs had that cause: [a subquery's name](postgres-straggler-subquery-deleted-rows.md), [`SELECT *`](postgres-straggler-read-null.md), [an insert from JSON](postgres-straggler-lost-renamed-column.md) and [a copy without triggers](postgres-straggler-copy-without-triggers.md).

**Options.** An independent reviewer ran 51 probes against six designs in plain SQL, on 17 and 18:

| Design | Old reads | What else breaks |
| --- | --- | --- |
| Rename the column | 11 of 14 are wrong | An audit trigger loses the old key |
| Column privileges | Fail, except for a superuser | The owner's `pg_dump`, the apply worker, each added column |
| Rename the table, and put a view or an empty type under its name | Fail, except on partitions | DDL. `REVOKE` and a dump of that table silently have no effect |
| A column of a type without operators | 5 are wrong | The audit trigger |
| A failing virtual column, on 18 only | All fail | Whole-row triggers and policies, `REPLICA IDENTITY FULL` |
| Keep the name, and derive the value | All are right | Nothing |

The last one is built. `StragglersIT` has those probes, and more for renamed and dropped columns, two tables, both kinds of access and a move.

**How it works.**

- The control log forgets the plan after the purge. So contract moves the `down` functions to a schema of their own, and generates two small triggers for the final names.
- The stamp stays, and a `NOT VALID` check compares it with the row. Disabled triggers cannot bypass a check.
- The trigger stamps every written row again. With `UPDATE OF`, the check would refuse an update of other columns once an enum's label is renamed.
- A row that changes its partition arrives as an insert with old values. It passes because they match its stamp, which now also has a hash of the dropped columns.
- Both shapes write a renamed column, so no row shows the writer's shape. The guard asks whether the `search_path` leads to the view, or the transaction has locked it. A wrong pass loses nothing.

**Wrong guesses.**

- The first trigger ran `down` on a null in a required column. The client then got the plan's error instead of the usual not-null violation. It now leaves that to the constraint.
- Postponing every rename fails for `replace_dependents`: a replaced function finds a column only by its final name. Such a plan copies the column instead.
- The check was to exempt apply workers, so that no standby could stop on it. That would also have let a user's subscription write an old column unnoticed.

**Not built.**

- The check before contract. It would refuse `ATTACH PARTITION` of a table that lacks it, and updates of rows that await a repair. A write without triggers is translated later instead.
  It was tried afterwards, by giving every leaf the check that guards a foreign key. That avoids the trouble with `ATTACH`, and the update without triggers failed. But an update of another column took 25 to 36 µs instead of 8 to 13 µs, in three alternating runs.
  It also refuses the maintenance scripts whose writes 0.4.0 promises to repair, which ten tests show, and it does not cover an insert. So it was not kept.
- A check of dropped columns. Stored rows have no hash of them, so it would have to refuse every update without triggers. Such a write loses nothing.
- A repair of tables that 0.4.0 has contracted. Their old values are null, and the plan is gone. Restoring the names would turn failing reads into wrong ones, and so would a placeholder column.

**Costs.** Until cleanup, each write runs a row trigger and a check, and a value that `down` cannot translate is refused. The time of that was not measured.
`disable-old-shape` reveals a reader only [on PostgreSQL 18](postgres-trial-reveals-readers.md), and otherwise a reader first fails at cleanup. So `shape-quiet` holds cleanup too, with the names from contract's record, and cleanup has `--force` because a statement's text can count by mistake (`ShapeUsageIT.readerOfAnOldColumnCountsUntilCleanup`, `PostgresCleanupIT`).

# An update that assigns only a stored column is refused

## Problem

With the [row stamp](postgres-row-stamp.md), `UPDATE t SET note = 'a', twoshape_4_grams = 5000` counted as a new-shape write, and replaced the new version's 5,400 g.
A model that saves only differing columns sends that statement if it listed the columns before the upgrade added the stamp. Release 0.3.0 ignored or refused it, by reading the statement's text.
PostgreSQL rewrites an update of the view into the same statement, so the `BEFORE` triggers get equal rows and equal column lists.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| An `INSTEAD OF` trigger or a rule on the view, which also assigns the stamp | The view loses `ON CONFLICT`, and the trigger loses concurrent increments |
| A condition of the view that records each row that it returns | A read records rows too, and a join reads ahead of the update |
| Rename the stored columns at the upgrade, and leave unused columns under the old names | The save would succeed. But both sites of a move must rename at one point of the stream, and a function that names a stored column would silently read null |
| A version number in the origin, which such a model knows | Every comparison of an origin changes, and a plan that only adds columns has none |
| **The view's check option** | Chosen |

PostgreSQL evaluates a view's check option only for a write through that view. It does so right after the `WHEN` conditions of the row's `AFTER` triggers, with no code of the application in between.
One condition sets a transaction-local flag if a stored column changed. A second clears it if the statement assigns a hidden column, and so does the check option. The trigger's function fails if the flag is still set.
The flag never decides a stored value. It only decides whether the statement fails.

The row is already stored by then, so the outdated value cannot be ignored as in 0.3.0. The save fails with `23514`, and only if it would have changed a new column.

A `BEFORE` trigger cannot set the flag. A later trigger of the application may skip the row or run a statement of its own, and a correct update of the view would then fail.

## Cost

These are µs of backend CPU per statement in a PL/pgSQL loop, as the range of 4 alternating runs on an overloaded machine.

| Statement | Without | With | First version: without, with |
| --- | --- | --- | --- |
| Update of the new column | 62-65 | 80-84 | 40-60, 79-92 |
| Update of the old column | 39-76 | 45-82 | 39-68, 67-88 |
| Read of the view by key | 7.8-10.2 | 8.7-11.3 | 4.7-5.1, 5.3-5.5 |

The first version's conditions also tested the session's settings, and PostgreSQL parses a condition for each statement. The triggers now rely on their mode to skip the apply worker.
`LOCAL CHECK OPTION` on the outer view keeps the inner view's conditions from running for each written row. A read has one more one-time filter.

## Two gaps that were closed later

A reviewer listed them from this entry. Both replaced the new version's value.

- **A changed key of a partitioned table.** A row that changes its partition fires no `AFTER UPDATE` trigger of a user. A `BEFORE UPDATE` trigger now announces the row, and the condition of the `AFTER INSERT` or `AFTER UPDATE` trigger takes the announcement and sets the flag.
  A later trigger can skip the row, so the announcement names its query and trigger depth. An independent tester showed that it then failed the next insert of the same query, so the end of the statement now removes it (`insertPassesAfterAKeyChangeThatATriggerSkips`). Each insert into a partitioned table evaluates one more condition, which was not measured.
- **A column in a foreign key with an action.** The action runs inside a trigger, where the condition already sets no flag. The function's own exemption was therefore reached only by a client's statement, and is gone.

## What still applies

| Update | Why |
| --- | --- |
| In a trigger, of a column in a foreign key with an action | The action sends the same statement |
| With `session_replication_role = replica` | The triggers do not fire. In the mode `ALWAYS`, the standby and refinement would evaluate their conditions for each row |
| In a statement that reads or writes the view afterwards | The view's condition clears the flag |

`StoredWriteGuardIT` tests the refusals and the updates that must pass. `ShapeKnownIssuesIT` has the second case.

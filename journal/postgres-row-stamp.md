# A row stamp decides which shape a statement wrote

## Problem

An old version that saves back `SELECT *` assigns the new shape's stored columns with outdated values. The new version assigns the same columns through the view. The trigger gets the same row in both cases.
Release 0.3.0 told them apart by the query's text, the call stack, `pg_locks`, `search_path` and a flag that a column default set. Four rounds of patches each found another statement that lost a value without an error:

| Statement | Result in 0.3.0 |
| --- | --- |
| A save of the differing columns, in a transaction that had written through the view | It counted as new-shape, and replaced the new version's value |
| The same save in a rule's action | The same |
| An insert into the table that names a stored column, after a write through the view | The inserted old value became null |
| An insert through the view after `DROP DEFAULT` on it | It got the old column's default |
| An old insert of null after the owner gave a stored column a default | It got that default |

## Options

A prototype of each rule ran 23 common cases, and about 2,000 random saves for each of six kinds of client.

| Rule | Wrong cases | Lost saves | Verdict |
| --- | --- | --- | --- |
| `UPDATE OF` alone | 9 | 898 whole-row, 515 differing, 281 upserts | Rejected |
| Changed values alone | 8 | 396 whole-row, 423 differing | Rejected: a second save of one object undoes the first |
| The connection declares its shape | 8 | 0 with correct declarations | Rejected: a wrong or missing declaration drops a write |
| Both versions behind views | | 0 | Rejected: it breaks the deployed version's `COPY`, `xmin`, and three of four unconfigured ORMs |
| The inference of 0.3.0 | The table above | 0, and 71 refused | Replaced |
| **A stamp** | | 0, and none refused | Chosen |

The prototype's prepared update of an old column cost 132 µs of backend CPU, against 238 µs in 0.3.0 and 82 µs without a migration.

The product shows no such gain yet. It still has the usage trigger, and it hashes the old row too. These are µs of backend CPU per prepared statement, as the median and range of 3 runs. Both builds ran at once on an overloaded machine, and every pair of ranges overlaps.

| Statement | 0.3.0 | With the stamp |
| --- | --- | --- |
| Update of the old column | 115 (108-193) | 158 (148-170) |
| Update of the new column | 160 (143-183) | 132 (118-163) |
| Update of another column | 138 (127-162) | 105 (97-148) |
| Old-shape insert | 175 (150-255) | 157 (147-243) |
| New-shape insert | 147 (133-238) | 143 (135-228) |

## Design

`twoshape_stamp` has a layout id, and a hash of each translation's sources, of its targets, and of the added columns. The view hides it. Any client that derives its statement from `SELECT *` therefore assigns it whenever it assigns an outdated new column.
One `UPDATE OF` trigger on the hidden columns restores the new shape's values. An inner view has the default `'view'` for the stamp, which marks an insert without any session state.

- The hashes have 64 bits. With the prototype's 32, a busy table would have a collision a day.
- The layout id identifies the hashed columns, because an amendment can add a target. Every older stamp would otherwise show a changed target. The first version stored the attempt instead. A second attempt then ignored the stamp, and replaced an old value that had been written without triggers after the rollback.
- The table keeps the default `''`. The prototype dropped it, and so could not tell a row of a staging table from an insert that names an added column with null.
- An update of other columns returns before any hash is computed, and keeps the stamp.
- A type whose text depends on the session is hashed in a function with fixed settings. `record_send` was no option, because it includes type ids, which differ between sites.

## What went wrong on the way

- The inner view blocked `ALTER COLUMN TYPE` even after the documented `DROP VIEW`, and the owner could not drop it from the driver's schema. Giving it to the owner broke a move's schema copy, because `ALTER OWNER` needs `CREATE` on that schema. It now lives in the view's schema.
- At first, an insert with target values and no origin counted as naming them. A row whose translation has failed looks like that when it moves to another partition, so the rule also requires an empty stamp.
- Whether a stored column has a default is read under the transaction's snapshot, and the insert uses the current catalog. If the two may differ, the insert fails with `40001`.

## Costs

- An update of the table that names a stored new column, and no source, origin or stamp, now applies. PostgreSQL rewrites an update of the view into exactly that statement, and a foreign key's action is one too, so only its text could tell them apart. That was wrong: [the view's check option](postgres-stored-write-guard.md) can, and such an update now fails.
- An insert that names a stored new column beside an old value or default fails unless they agree. 0.3.0 guessed.

## Repair after disabled triggers

If exactly one side differs from its hash and the sides disagree, that side was written while no trigger ran. The scan that follows any change of the trigger translates it. A client's write of the other side fails until then, because `grams = grams + 1` would otherwise erase the unseen write.
If both sides differ, or the stamp is empty or of another layout, nothing is guessed, and verification reports the row.

The first version forgot an insert through the view. Such a row keeps the stamp `'view'`, and the scan derived its targets from the sources' defaults, which erased them. A test as a user found that.
The stamp now counts as a write of the targets. A source that is neither null nor a constant default counts as written too, so the row is reported unless its shapes agree.

A read between that update and its repair returns the outdated shape. The old version reads the table itself, where nothing can refuse a row. The view could compare hashes, but only by hashing every row of every read.

An attached table's rows have a null stamp if they were loaded without defaults. They count as unconverted, also in a plan that translates nothing, and their first update fills the added columns.

### A rollback lost the repair

Tests as a user, and one of our own on a busy machine, found three ways to lose such a write.

| Case | Cause | Fix |
| --- | --- | --- |
| A discard dropped an unrepaired new-shape update | No scan runs at baseline | `twoshape.bypassed_tables` records each table whose trigger was ever disabled. After a rollback a worker scans it, and discard waits for that |
| No scan followed a rollback to expand | The epoch replaced the triggers before the controller had seen their versions | Each such epoch checks the versions under the table's lock |
| An attempt with one more transform reverted an old-shape update | One layout id covered all hashes | Each hash has a label of its own columns, in place of the layout id |

Scanning before every discard would need no record, but would hash each row of a table that nobody has bypassed. The scan of a running migration does not delete the record, which avoids a race with the next bypass, and costs one needless scan after a rollback.
The record was not replicated at first. A bypass at the new site, a cutover back and a rollback then led to a discard without a scan, which dropped the write (`MoveBypassIT`).
The record is now in the stream. A bypass that no controller has seen yet passes no seal, because it changes the catalog.
That test found a second cause: the controller called `record_bypass(...) AND false`, which the planner reduces to `false`. So only a change of phase recorded a bypass.

## A function that copies by position cannot be made to fail

`INSERT INTO history SELECT * FROM t`, with a name that is known only at run time, stores another column's value once the new shape has dropped a column and added one. The server expands `*` before any view or trigger is involved.
The result is the same query as one that names those columns in that order, which must succeed. It does the same after an offline `DROP COLUMN` and `ADD COLUMN`. Two remedies were reasoned about and rejected:

| Remedy | Why not |
| --- | --- |
| An extra view column that raises when read | It fails every `SELECT *` of the new version |
| Each new column at its source's position in the view | It holds only for one-to-one changes, and cleanup would change the order, which moves the wrong value to a later day |

`plan check` still refuses each such function whose text names the table.

## Upgrade

One transaction adds the column and replaces the triggers. It rewrites no row. Until then the earlier triggers run, and their functions stay in the schema `twoshape`. A rollback that cannot get the lock leaves the earlier trigger in place, because the new one needs the column.

During a move, a column that only the primary has stops the stream. An epoch's script would reach both sites in order, but an upgrade has no epoch. So the standby adds the column first, and the primary waits for that unless the standby is unreachable.
The standby does not wait for the current epoch before it adds the column: that epoch may be behind a row that it cannot apply.

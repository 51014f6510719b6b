# The site copy of a PostgreSQL shard is a parallel bulk job

## Problem

A subscription copies each table with one process, in text, and updates every index for each row. A study of release 0.3.0 measured
134,000 rows/s for 3 million converted rows. On the same machine, four binary `COPY` pipes and a later index build reached 603,000.
The target is 500,000 rows/s per shard.

## Design

`SiteCopier` creates the stream's slot with an exported snapshot, and copies ranges of pages from that snapshot on up to four
connections. Each range commits together with the record of its pages. The standby then builds its secondary indexes and foreign keys,
and a subscription with `copy_data = false` starts at the slot.

One rule replaces the special cases: a table that the job cannot copy is emptied and delegated to the subscription's own copy. That
covers a rewritten or truncated table, a row over 16 MB, a violated constraint, a changed column and a snapshot that is lost late.
It also keeps the older repairs, and a copy that an earlier release has started, on one code path.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who holds the snapshot | A statement that keeps running in the server after its client dies | The leader or a worker: each crash of it would restart the copy. A snapshot per table: a subscription cannot start tables at different positions without writing its catalog |
| `TRUNCATE` and rewrites, which hide rows from an old snapshot | Compare the table's file number in each range | Locking every table for the whole copy, as `pg_dump` does, would block the application for hours |
| Binary or text | Binary for a list of built-in types whose form is stable, and for enums, domains and arrays of them; otherwise text in the database's encoding | Binary everywhere: `regclass` and `aclitem` carry object ids, and an extension's form may change with its version |
| Triggers and foreign keys during the load | Disable the triggers, and drop the keys | `session_replication_role` needs a grant that a plain move does not have |
| Which indexes wait | Secondary ones of tables over 1 MB, recreated from the catalog | Splitting `pg_dump`'s post-data section, which means parsing SQL text. Deferring primary keys was not tried |
| The rate limit | Workers sleep between small ranges | Sleeping inside a range holds the table's lock |

The earlier entry on the throttle rejected a copy by the driver, because rows would pass through the control leader. Workers have removed that reason.

## Measurements

PostgreSQL 18.6, priority `speed`, 3 million unconverted rows of about 220 bytes, no client traffic. The machine had 32 shared cores and a load
average of 48 to 157, so the wall times are pessimistic and noisy. The time starts when the standby has its schema. The link is a proxy
that delays each direction by 15 ms.

| Case | 0.3.0, s | This design, s | Target's CPU per row, µs |
| --- | --- | --- | --- |
| One table with a primary key; 0.3.0 without its later `ANALYZE` | 9.6, 9.7, 9.4 | 6.6, 5.0, 5.0 | 3.2; 3.8-4.3 |
| An earlier run of the same, at loads of 99 to 198 | 13.2 | 9.4, 4.5 | 3.1; 3.7-4.1 |
| The same over the link; both with `ANALYZE`, as below | 14.8 | 9.6 | 3.9; 4.7 |
| Four more indexes and a foreign key | 115.7 | 15.9 | 39.5; 20.8 |
| 300 tables with two indexes each and 200 foreign keys, over the link | 182.6 | 24.6 | 21.7; 11.6 |
| 32 partitions with two indexes each | Not run | 9.0 | 9.2 |
| 60,000 rows of 10 KB | Not run | 7.4 | 249 |

The first case is 455,000 to 598,000 rows/s. Release 0.3.0 reached 311,000 to 318,000 on these rows, so the study's 134,000 is no baseline for them.

The roofline is four target processes at about 4 µs per row, or 1 million rows/s. The ranges alone took 3.2 s in the two faster runs, which is 940,000 rows/s.
`ANALYZE` and the start of the stream add 1.8 s, whatever the table's size. The source needs about 1 µs per row, and the driver about 2.

What each change gains:

- Parallel ranges give the whole gain of the first case, because the CPU per row has not fallen.
- Later indexes and keys halve the target's CPU in the case with more indexes.
- The binary format was not measured by itself.
- Over the link, each range costs four round trips, so a small table takes about 0.2 s of one connection. That bounds the 300 tables, whose ranges took 15 s.

With real processes, a `kill -9` of every twoshape process in mid-copy kept the snapshot and all 24,200 copied rows. Moves that the
releases 0.2.0 and 0.3.0 had left in mid-copy finished, with a rollback. So did a move from version 17 to 18, and one in `EUC_JP`.

## Failures and wrong guesses

- The first design postponed a foreign key whose parent table was delegated. If the child also had orphans, the key could never have been added. Now the child is delegated too.
- The session that finished a stage of indexes last ran all later stages alone. Ending each call with its stage cut that part from 14 s to 7 s for 300 tables.
- The first measurement over the link delayed only the target's address, so release 0.3.0's copy did not cross the link and seemed faster.
- The driver's schema grew past about 250 statements, after which pgJDBC commits in the middle of a call. Other sessions then saw a control table without its row.
  The script is now one statement (`DriverSchemaIT`).

## Costs

The slot retains the WAL of the whole copy, and no longer that of the longest table's. The snapshot delays vacuum until the last range.
A column that is dropped at both sites while the slot has older changes of its table restarts the copy.

## Defects that an independent test found

- A function or rule can depend on a unique constraint or an index. Dropping that for the load failed, and the copy started again without end. Such an index now stays.
- The slot holds every write since the snapshot, so DDL at both sites could make the standby refuse an earlier write for good. A renamed enum label, `SET NOT NULL` and
  a dropped replica identity each did. The copier now records what each table of the standby accepts, and delegates a table that has become stricter. Comparing the primary's
  definitions was rejected, because the driver's own scripts change those between phases. Starting the whole copy again would also repeat the other tables.

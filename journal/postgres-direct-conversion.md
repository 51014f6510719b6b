# Converting PostgreSQL rows without the row trigger

**Problem.** Conversion ran at 32,400 rows/s with priority `speed`, and took 56 µs of server CPU per row. A plain `UPDATE` takes 10 µs, and pgroll reaches 27,500 rows/s. Each row was found twice by a JSON key, passed the whole row trigger, and was split, joined and compared as Strings.

**Options.**

| Option | Result |
| --- | --- |
| A prototype that wrote by `ctid`, with a setting that skipped the trigger | 86,300 rows/s in the product and 150,000 alone. Any client could use the setting, and it checked no foreign key |
| Page ranges | Not built. A table rewrite, or an update that fires no trigger, can move a row behind the cursor. The cursor would also be useless at the other site. A table in random key order converts at 166,000 rows/s by key, against 139,000-203,000 in key order, while it fits in memory. A larger one was not measured |
| No explicit row lock | 27.0 instead of 29.2 µs, but a batch would wait for a client's lock while it holds others |
| Key ranges, written by `ctid` | Chosen |

**Decision.** One query reads a key range, with each row's `ctid` and `xmin` and the table's file node. Java splits each text once, as bytes. One statement per partition locks the unchanged rows, skips locked ones, and stores the targets, the origins and the stamp. The file node is compared under the table's lock, because a rewrite keeps `xmin` and changes `ctid`.
The trigger skips such a row only if the session's user may create objects in the driver's schema.

This path takes only rows that no trigger has seen. Every other row, and every batch that fails, goes to the old path, which keeps all its checks. The statement runs inside an exception handler, so a failing value stays out of the server's log.

**Memory.** A direct batch takes only text of up to 512 bytes. The old path now fetches about 1 MB at a time, from the scan and from the queue. The shards of one process share twice as many workers as it has cores, and each has at least one.

**Cost per row,** in µs of backend CPU, for batches of 2,000 rows on a busy machine:

| Statement | µs |
| --- | --- |
| With the row trigger's early return, and four guard triggers | 29.2 |
| Without the guards | 17.7 |
| Without any trigger | 15.5 |

Two guards compared all columns before they tested for the driver, at 4-5 µs each. They now test first. The guards cannot be skipped altogether, because they must also fire for a client in the replica role.

**Wrong guesses.**

- Ranges first shrank to 100 rows to meet a time of 40 ms. With 16 hash partitions the statements alone took longer, so conversion fell to 10,000 rows/s. A range now has at least 1,000 rows for each partition.
- The statement first took the table's lock in a weaker mode, through its locking query. A test deadlocked with an owner who held `SHARE` and then ran `CLUSTER`. It now starts with `LOCK`.

[The measurements](postgres-bulk-measurements.md) have the rates.

# DDL and partitions during a move

## Problem

Logical replication carries no DDL. Release 0.3.0 told users to run it at both sites. That has no order with the stream, so a renamed or dropped column stops the stream, a file's `UPDATE` applies twice,
and `DEFAULT now()` [writes other values](postgres-ddl-values-lost.md). A job that creates partitions held every cutover. After a lost slot, the remedy took four manual steps.

## The design

A file runs at the primary. For each statement that has changed the catalog, the same transaction inserts and deletes a row of `twoshape.ddl_steps`. A trigger in the standby's apply worker runs that row's script.
So the DDL has its position in the stream, commits together with the file's rows, and is never part of a copy. The file's progress is a replicated row in that transaction, which makes a repeat exact, also after a cutover.

The transaction's own statistics tell what a statement did: writes per catalog and per table, scans, and new files. The catalog's hash separates DDL from temporary tables, `TRUNCATE` and `ANALYZE`.
SQLSTATE 25001 tells that a statement cannot run in a transaction. The client reads only the keywords of transaction control, `COPY ... STDIN`, and `CONCURRENTLY`, which lifts the lock timeout.

| Option | Why it lost |
| --- | --- |
| Run the whole file at both sites | It has no order with the stream, and applies its rows twice |
| Classify statements by their first words | `SELECT create_partition()`, `SELECT INTO` and `DO` defeat it |
| An event trigger that records DDL | It needs a superuser, and yields the text of the whole query, not of the command |
| A catalog diff as the replay | It cannot tell a rename from a drop, and needs a generator for each kind of object. It is used only for concurrent indexes and detaches |
| The whole file in one transaction by default | It would hold the lock of an `ALTER TABLE` during a later backfill, which the author had kept apart |
| A file's hash as its identity | After a correction, the shards that had finished would run it again |

These were rejected by reasoning. None was built or measured.

## The hard cases

**A statement that changes the schema and rows.** Its rows would reach the standby in a shape that exists only in the middle of the statement. It is therefore rolled back to a savepoint, and repeated with those
tables locked and out of the publication. The standby replays it, and then gets the tables' rows. That costs a second execution and a copy of each table, so a few rows of a large table are refused.

**A new table.** The apply worker silently skips a table that its subscription does not list, and it cannot refresh the subscription inside a transaction. So the ordinary table copy follows the file.
A foreign key from an existing table would not validate against the empty table, so its rows are sent before that statement and deleted after it.

**A stable default.** PostgreSQL stores one value for all rows in `pg_attribute`, which only a superuser can write. The standby updates its rows instead. That costs the primary nothing, and the standby a full update.

**A replay that fails.** Abandoning the copy would be safe, but costs hours for a missing role. The stream stops and retries instead. Its transaction can record nothing, so a sequence carries the line and the SQLSTATE.

## Partitions

A job's DDL has already committed when the driver sees it, so a step would arrive too late: the stream can stop before it, on a row outside the old bounds or for a new name.
The driver therefore compares the two catalogs. It detaches and creates at once, and attaches and drops after the stream has caught up. `pg_dump` supplies the new table.
It waits three seconds first, so that a job which still changes both sites is not overtaken.

## A new copy

`migrate recopy` empties the database in place. `DROP DATABASE` needs `CREATEDB` and another database, and would lose the extensions that only a superuser can create. `DROP OWNED` also revokes grants in other databases.
Heartbeats miss a lost commit that none has followed. So the primary records its timeline and start time whenever the sites are found equal, and any later start needs `--accept-loss`.

## Wrong guesses

- Adapting a replica identity at the primary seemed enough. The standby publishes its tables too, so its apply worker refused an update after `DROP CONSTRAINT`. Each adaptation is now a step.
- The partitions were first followed only while the state was `streaming`. A partition that was detached during its copy failed that copy, which kept the state from ever returning.
- The driver's schema seemed to exist from the cluster's start. It appears with the first migration, so the command now creates it.

## What an independent test found

Migration files in the style of EF Core, Prisma and Django passed, also from version 16 and with SIGKILL at random times. Each case below failed through the command line.

| Case | Effect | Fix, and the option that lost |
| --- | --- | --- |
| A `DO` block read a table that the file had filled, and that was empty at the standby | It took another branch there. Its `TRUNCATE` counted no row, so the table stayed verified, and a cutover lost its rows | A new file voids the verification too, and a small table is sent before any DDL that reads it. Sending every table would copy a large one once per index |
| The primary's database was restored from a dump, without a restart, and no heartbeat had followed that dump | `migrate recopy` emptied the only copy of the later commits | The record of the last comparison includes the ids of the database and of `twoshape.control` |
| The same after heartbeats, with the copy already abandoned | Status advised a new copy, and named no lost commits | The heartbeats are compared for an abandoned copy too |
| A `DO` block renamed and truncated a table | The stream stopped at the new name | An emptied table counts as written |
| A replay outlasted `wal_sender_timeout`, and its transaction exceeded the socket's buffers | Each attempt lost its connection, without end | The driver turns the timeout off while such a transaction is overdue. Turning it off for the whole move would keep the slot of an unreachable standby active |
| Older rows violated a `NOT VALID` check, and a new column had a computed default | The step that writes those rows failed, and could not be skipped | The step drops those checks and adds them again |
| `SET app.region` | The standby and a repeated file lacked it, so the repeat stored null | No view lists custom settings, so their names come from the file's text |
| A job renamed, wrote and dropped a partition | The stream stopped at a name that no catalog had | The driver reads that name from the slot, and creates an empty table whose writes the stream skips. A trigger that records names would cost every write |
| A job passed a partition's name to another | The driver attached the wrong rows, and the cutover waited without end | A partition and its copy share a random id. The first name would not do, because a rotation gives each table the same one |
| A job dropped a partition that it had detached before a new copy | The cutover waited without end | The copy carries those ids |

A job that renames a partition while a file runs still stops the stream. The driver cannot tell that difference from one that the file's pending statements will remove.

## Two older gaps

A deleted row of an extension's table ran its foreign key's action at the standby, which the fence refused. That deletion now runs as a step, where no such action fires.
The fence asks a superuser's session whether it has a replication origin. That adds one `current_setting()` to each write statement, which was not timed. An origin that is taken after the write is still unseen.

**Tests.** `DdlIT`, `DdlFileTest`, `PartitionFollowerIT`, `RecopyIT`, `RestoredPrimaryIT` and `PostgresDdlIT`.

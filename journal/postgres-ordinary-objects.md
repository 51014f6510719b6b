# Ordinary objects move without a change by the user

## Problem

A study moved 11 real schemas with release 0.3.0, and only 3 were accepted unchanged. Six had tables without a primary key, one of them 115.
Four had materialized views. One had unlogged tables that reference each other, one needed an extension that only a superuser can create,
and one used PostGIS. The remedies told users to drop objects that their applications need.

## Decisions

| Kind | Choice | Rejected |
| --- | --- | --- |
| No primary key, or a deferrable one | A unique index on `NOT NULL` columns becomes the replica identity, or else `FULL`. The end of the move restores it | Always `FULL`: it fails on `json` columns, and logs whole rows. An added key column would change `SELECT *` |
| Unlogged tables | `SET LOGGED` for the move, in the order of their foreign keys, with a warning above 32 MB | A copy inside the pause grows with the table. Leaving them empty loses rows |
| Materialized views | The standby repeats each refresh. The new primary repeats one that the cutover has overtaken | Copying the rows is impossible, since nothing can insert into such a view. A gate on freshness would never open for a view that is refreshed all the time |
| Forced row security | `BYPASSRLS` for the driver's role, and a subscription that writes as that role | `NO FORCE` for the move would show every row to an application that connects as the owner. A permissive policy does not help, because a subscription refuses any table with active policies |
| Event triggers | They are off in the driver's sessions, and are created at the standby after the copy | Letting them fire: an audit trigger's write meets the closed fence, and fails the seal |
| Extensions' tables | They are compared and copied once a second, and their digest is part of the hash that a seal checks | Publishing them needs their owner, which is a superuser |

## Results

Six of the study's schemas are available; the other five are kept for acceptance. Each went through cutover, rollback, cutover, contract and detach,
with writes between the steps. All six ended with equal rows and an equal `pg_dump --schema-only`. Five needed nothing. One needed the `CREATE EXTENSION`
that `plan check` printed. A database with PostGIS 3.6, its raster extension and an SRID of its own moved too, after the printed commands.

## Failures and wrong guesses

- A target with PostGIS counted as not empty, because an extension's indexes and composite types are not its members.
- At first the event triggers were off only while a copy existed. An audit table then got a row for each statement that created the driver's schema.
- A missing extension was first reported only by the trial restore. That runs after the settings are compared, and `postgis_topology` sets the database's
  `search_path` itself, so its command was never shown. The check now comes first. A whole move with that extension has not been run.

## What is still refused

The standby compares whole rows of a table without a usable key. So such a table cannot have a type without exact equality, such as `json`, nor a generated column
on version 18. Only a superuser could add the missing operator class. A second stream through triggers could carry those tables, and was not built.
Login event triggers, large objects, TimescaleDB and Citus are refused too.

## Defects that an independent test found

- A rollback to `baseline` ended the move before the primary had repeated a refresh of 4 s, so the view kept its old rows. The repetition now outlasts the move.
  The other site may be gone by then, so each view that has not been checked since the cutover is refreshed.
- The server reports a concurrent refresh up to 10 s late. The standby therefore refreshed a view before the view that it reads, and never again.
  A refresh now marks its readers as outdated. The catalog does not record a read inside a function's text, so such a reader is not marked.
- Replacing an extension's row ran the delete action of a user's foreign key, which the standby's fence refused. A row with an equal primary key is now updated.
  A deleted row still meets the fence. Exempting it could delete users' rows before the stream has applied the earlier writes to them.

# The new version uses the table

## Problem

The new shape was a view behind a `search_path`. In a trial as a new user, ActiveRecord, Sequel, SQLAlchemy and Prisma could not run as the new version, and Django's aggregates failed.
The view has no key in the catalog, and rejects `COPY`, `xmin` and grouping by the key. It also doubles the cost of an unprepared read.

## Options

A prototype of each rule ran 23 common cases.

| Option | Result |
| --- | --- |
| Both versions behind views | It breaks the deployed version instead: `COPY FROM`, `xmin`, and three of four unconfigured ORMs |
| The connection declares its shape | 8 cases wrong. An undeclared new version looks like an old whole-row save |
| Final names, and `UPDATE OF` alone | 9 cases wrong |
| Final names, and changed values alone | 8 cases wrong. A second save of one object undoes the first |
| **Final names, and the [row stamp](postgres-row-stamp.md)** | Chosen, as `access: table` |

Plans without the key keep the view, so a running migration and an existing plan mean what they did.

## The rule

With a view, a statement that assigns a hidden column has the old shape. In the table, either version may save back the other's columns. The saved stamp has the hashes of the row as it was loaded, so the side that differs from it was edited.

- If neither side differs, the row is stored as written. Deriving the targets again would be kinder to the old version. But the writer is unknown, and a new version must read back what it wrote.
- If the statement assigns one side, the other has the stored value and not the loaded one. The write fails if only that other side differs from the stamp.
- An update that assigns both sides without the stamp has written both. By changed values, a client that sets the old column to its stored value would have its outdated new column win.

Small `UPDATE OF` triggers append these facts to the stamp, and the row trigger replaces it. `RandomClientsIT` compares nine kinds of client of both versions with a model, under both accesses.

Unconfigured models of ActiveRecord, Sequel, Django and SQLAlchemy, from Debian 12, created and saved rows as the new version in dual-shape and after contract. The first two also ran as the old version. That was one manual run.

## What is refused

Each of these makes one tuple mean two things, so `plan check` names `view` as the remedy: a reused name; a source with a default whose targets are all nullable; and an added or dropped column that needs a different default in each shape.
A renamed key column is refused because the rename is a copy.

## Details that differ from the prototype

| Case | Choice | Why |
| --- | --- | --- |
| The default of a dropped `NOT NULL` column | A trigger fills it | A real default would have to be told from the owner's at discard |
| A source with a constant default, in an insert that also has targets | It counts if it differs from that constant | The prototype ignored every such value |
| The owner gives a target a default | An insert with an old value is translated, and any other fails | The check runs once per plan. So a new-shape insert runs no catalog query, except in a partition |
| An unconverted partition | A `NOT VALID` check on the stamp | `ATTACH` requires the check of the partition, so no scan is needed. A check on the origin would refuse a failed row behind a rollback's fence |
| An insert that relies on `old_shape_value` | The column's default counts it | Contract drops that default, and no value shows who used it |
| A rollback without the table's lock | It replaces the row trigger's function, and waits for the table's writers | There is no view whose privileges it could revoke |

## What went wrong on the way

A row that was inserted with disabled triggers had an empty stamp, like an unconverted one. The scan derived its targets from the null source, and erased them.
Such a row now counts as written in the new shape if a target has a value. `TableAccessIT` found that.

Three saves of a model with every column lost the new shape's value. `RandomClientsIT` had none of them, because its clients save only what they have loaded, and always with the origin.

| Save | Cause | Decision |
| --- | --- | --- |
| A second save of an inserted object, which has an empty stamp and a null source | It passed for a row that was loaded before its conversion, so the null source won | Such a row has null targets. One with a target and no source has the new shape, as its insert had |
| A copy with its stamp and without its origin | A null origin meant that the row was unconverted, and a stored one described other values | The origin is inferred from the values. Storing it in the stamp would be exact, but would change every stored stamp |
| An insert of a copy with its stamp and only one shape | The omitted columns are null, and differ from the stamp | It fails. A trigger sees the same row if a client copies a row and sets that shape to null, so that write fails too. It succeeds without the stamp |

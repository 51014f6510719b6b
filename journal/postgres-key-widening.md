# Widening an integer key on PostgreSQL

## Problem

`change_type` refused a column of the primary key, a column with a sequence, and one that another table references. So a table whose `integer` key was running out had only `ALTER COLUMN ... TYPE bigint`, which rewrites it under its exclusive lock.

## Options

| Option | Result |
| --- | --- |
| `change_type` with `access: view`, extended to keys | Rejected by reasoning, not built. The application would need a deployment with another `search_path` for a change that needs no new code. The view also hides the key from ORMs, and both shapes would call one sequence |
| A separate mechanism with one-way copies and one swap | The prototype of the design study: in six runs under a writer the swap took 5 to 59 ms, and the slowest write 7 to 1,080 ms on an overloaded machine. It refused a site move. As a product it would repeat conversion, verification and the builds |
| A translation whose target no client uses | Chosen. Conversion, verification, the repair after disabled triggers, derived objects, several tables and the site move apply unchanged. The row trigger's rule is one assignment |

Deriving the referencing columns was rejected: the plan's text fixes the list of tables for every shard and every node, before any catalog is read. `plan check` prints each missing entry instead.

Contract retires the old column and does not drop it. An insert by position then fails until cleanup. With an immediate drop, it would fill the next column.

A value above 2^31 fails until contract with PostgreSQL's own error. Accepting it earlier would need a value for the old column, which is still the key.

## What needed more than the swap

- **The sequence's lock.** `ALTER SEQUENCE` waits for each transaction that has called `nextval`. A client that calls it before its insert holds the sequence and waits for the table.
  With the sequence locked after the table, contract did not succeed in 90 s under two such clients. The sequence now takes part in the rounds of `lock_tables`, which try both orders.
- **Two foreign keys with actions.** PostgreSQL fires them in the order of their triggers' names, which contain object ids, so the new key can act first. The one-way rule then undid that action.
  Skipping the row was considered, but would leave a dangling reference if the owner had dropped the old key. A small trigger passes the action on to the old column. `SET DEFAULT` is refused, because the copy has no default.
- **An identity** cannot move to another column. Contract creates an equal sequence with the same name, position, privileges and comment.

A wrong guess: a session's cached plan for `NEW.id` in a PL/pgSQL trigger was expected to fail once the type changes. It does not fail in `WidenIntegerIT`, probably because contract drops a schema, which resets every cached plan.

## Figures

All are single runs at f86c8237, without fsync, on a shared machine at a load of 55 to 110.

| Run | Result |
| --- | --- |
| `time-operations`: an identity key of 10 million rows, 1 million referencing rows, 500 updates/s | 75 s from start to cleanup. Longest write 53 ms, p99 7.8 ms. Without a migration: 12 and 5.9 ms |
| Two tables of 100,000 rows, 8 clients that insert, upsert and delete in both lock orders, 300 transactions/s | No failed transaction. Longest 134 ms |
| The same without a rate limit, 8,059 transactions/s | No failed transaction. Longest 134 ms |
| The 4 most referenced `integer` keys of each of 4 public schemas, with only the entries that `plan check` prints | 7 ran through cleanup and equal the offline change, with up to 12 tables in a plan. 9 were refused: 5 for materialized views, which need `replace_dependents`, one of them also for a table without a key; 4 for triggers, positional functions or extended statistics |

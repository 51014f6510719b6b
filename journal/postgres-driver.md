# The PostgreSQL driver

## Problem

twoshape migrated only its own store. Earlier prototypes on real servers had settled the fence (a view, `REVOKE CONNECT` and termination), the drain by a marker row,
two streams with `origin = none`, one trigger that finds the direction from the changed columns, and deferred refinement. This entry has what changed when that became a product.
The options were reasoned and tested for correctness; none was timed against another.

## Changes to the prototypes

| Prototype | Counterexample | Now |
| --- | --- | --- |
| The driver runs DDL at both sites, in an order that depends on the step | A rename stalls the stream in either order, and a dead standby blocks a rollback | Each epoch is a row of a published table. Its script runs from a trigger, also in the standby's apply worker, so both sites change between the same two writes |
| Each shape has a login role, and contract revokes the old one's privileges | Most applications have one role, which owns the table. After a change from dollars to cents under one name, its straggler would write dollars | Contract moves the table into the new shape's schema. No role finds it under the old name |
| Rollback revokes the view's privileges | The same owner | The view is replaced by one that fails. Dropping it would be wrong: `search_path` would then find the old shape |
| `pg_stat_statements` shows who uses a shape | It is an extension | A statement trigger scans an empty table, whose scan count the server keeps. Reads are sampled from `pg_locks`, so a rare reader can be missed |
| A flag marks rows for refinement | Finding them needs an index, which cannot be built concurrently on a partitioned table or inside the stream | A published queue table. It also holds the rows that conversion found locked, and those that failed |
| A second copy truncates the standby | One wrong order empties the primary | No code deletes a copy. The operator creates the database again |
| Detach restores every grant | A multi-host client would then write to the outdated copy | The old site stays closed |

**A wrong first idea:** sequences as the write counters and as the queue's key. `nextval` in a trigger changes the application's `lastval()`.

## Verification of hot rows

Comparing again after a marker never settles for a row that is written faster than it replicates, such as a branch of `pgbench`. After three rounds such a row is locked
`FOR SHARE` for one marker's round trip, and the server ends that lock after 500 ms. A row that the primary lacks cannot be locked, but its copy is wrong if the same version was there before the marker.

## Routing

The router follows the databases, through `LISTEN`, and not the control log. It then needs no token and survives a change of control leader. It holds a shared advisory lock
while it routes to a site, and a seal waits up to 200 ms for that lock, which is the acknowledgement of `PAUSE`.

pgJDBC from 42.7.5 sends a `SET` that PgBouncer's console refuses. Naming a replication mode while assuming an old server skips it.

## Found by the tests

- Dropping a slot after `pg_terminate_backend(pid, timeout)` kept failing with a retry interval of 200 ms: the subscriber had connected again before the function's next poll. It now retries every millisecond.
- `pg_dump` can fail when a phase replaces the view under it. The copy checks the epoch after the dump, and starts again.

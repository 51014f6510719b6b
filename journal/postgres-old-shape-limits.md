# Limits of the old shape being the table

**Found by:** a review of the project's documented limits. All three are open, with expected failures in `ShapeUsageIT` and `ShapeKnownIssuesIT`.

## shape-quiet samples reads

A read between two samples is missed, so contract can retire a shape that a rare reader uses. That reader then gets an error, never a wrong value.
PostgreSQL has no trigger on `SELECT`, and a table's scan counters include the scans through the view and the driver's own.

**Attempt:** a row policy that counts. On PostgreSQL 18 it did not run for the table's owner, which is the usual application role, and it made other roles' `COPY FROM` fail.

## Expand breaks a prepared SELECT * and COPY without columns

Both depend on the table's column list, and expand adds columns.

**Attempt:** a view for the old shape too. It rejected `COPY FROM` and `xmin`, so more of the old version would break.
Keeping the new columns in a second table would make the new shape a join, which has no upsert, and the shapes would no longer be one row. That was not built.

## migrate throttle does not slow the copy

The copy is a subscription's, which has no rate setting. A copy by the driver, in key ranges under the slot's snapshot, could be throttled. It was not attempted.

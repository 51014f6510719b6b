# shape-quiet missed a rare reader

**Found by:** a review of the project's documented limits.

**Symptom:** Contract retired a shape that a job still read. The job then got errors, never wrong values.

**Cause:** Reads were seen only if they held their lock during one of four samples a second.

**Fix:** The [planner's hook](postgres-dropped-view-reads.md) counts each old-shape query whose text, or calling PL/pgSQL statement, names the table.
A cached plan skips the hook. So after a count, once the old shape seems unused, the driver invalidates the table's plans, at most every 2 s.

**Test:** `ShapeUsageIT.readBetweenTwoSamplesIsSeenAlsoWithACachedPlan`.

**Failed attempt:** A row policy that counts did not run for the table's owner, and made other roles' `COPY FROM` fail.

**Still open** (`readInAnSqlFunctionBetweenTwoSamplesIsSeen`):

- The hook cannot see the text of an SQL function. Counting without the text would count queries through the application's views too, which work after contract, and the gate would never open.
- `COPY table TO` is not planned, a query of a partition does not load the parent's statistics, and a physical replica has its own counters.
- Plans cannot be invalidated while a vacuum holds the table's lock.

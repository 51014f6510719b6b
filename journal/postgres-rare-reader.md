# shape-quiet missed a rare reader

**Found by:** a review of the project's documented limits.

**Symptom:** Contract retired a shape that a job still read. The job then got errors, never wrong values.

**Cause:** Reads were seen only if they held their lock during one of four samples a second.

**Fix:** The [planner's hook](postgres-dropped-view-reads.md) counts each old-shape query whose text, or calling PL/pgSQL statement, names the table.
A cached plan skips the hook. So after a count, once the old shape seems unused, the driver invalidates the table's plans, at most every 2 s.

**Test:** `ShapeUsageIT.readBetweenTwoSamplesIsSeenAlsoWithACachedPlan`.

**Failed attempt:** A row policy that counts did not run for the table's owner, and made other roles' `COPY FROM` fail.

**Second fix:** The hook looks up the text of each SQL function that its context names, or that the first 1,000 characters of the query call (`ShapeUsageIT.readInAnSqlFunctionIsCounted`).

**Still open** (`readOfAPartitionIsCounted`, `copyOfTheTableIsCounted`):

- `COPY table TO` is not planned, and a physical replica has its own counters.
- A query of a partition does not load the parent's statistics. A hook on each partition does fire, but also for every query of the table in either shape, once per partition that it plans.
- Plans cannot be invalidated while a vacuum holds the table's lock.

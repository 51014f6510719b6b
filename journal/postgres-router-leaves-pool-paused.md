# The router left a pool paused

**Found by** an independent test of the PostgreSQL move.

**Symptom.** `twoshape route` was suspended during a cutover. After it continued, the pool stayed paused at the old site.

**Cause.** The former primary reported the handover's epoch first. The router stored that epoch as it paused, and ignored the new primary's equal one.

**Fix.** Only a serving database raises the router's epoch.

**Test.** `PoolRouteIT.poolResumesIfTheFormerPrimaryReportsTheHandoverFirst`.

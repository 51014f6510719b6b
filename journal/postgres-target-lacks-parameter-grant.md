# Refinement stopped after the cutover

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** On a table with a trigger, no old-shape write was split at the new site until the operator granted `session_replication_role` there.

**Cause.** `plan check` tested that privilege at the source only.

**Fix.** It tests the target too.

**Test.** `MoveStandbyIT.targetWhereConversionWouldFireTriggersIsRefused`.

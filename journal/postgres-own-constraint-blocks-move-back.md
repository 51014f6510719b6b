# The driver's own constraint blocked a move back

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** After the address plan's contract, the `catalog` gate named a constraint `twoshape_*` as different.

**Cause.** The purge validates it at the primary only.

**Fix.** The comparison ignores whether the driver's constraints are validated. Both sites enforce them.

**Test.** `MoveStandbyIT.constraintThatThePurgeValidatedDoesNotStopTheNextMove`.

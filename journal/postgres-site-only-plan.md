# A plan without operations never left expand

**Found by** an independent test of the PostgreSQL move.

**Symptom.** Dual-shape waited without end on `the conversion has not reported yet`.

**Cause.** Nothing converts when no table has two shapes, so nothing reported.

**Fix.** The `conversion` gate is open then.

**Test.** `MoveStreamIT.planWithoutOperationsMovesInvalidRowsTruncationsAndNewPartitions`.

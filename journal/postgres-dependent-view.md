# A view on the new shape blocked rollback and contract

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The epoch committed and stayed pending.

**Cause:** Each phase dropped the view, and no gate looked at its dependents.

**Fix:** Phases replace the view in place. The `dependents` gate names such objects before contract and discard.

**Test:** `PhaseChangeIT.viewOnTheNewShapeSurvivesARollbackAndHoldsBackContractAndDiscard`.

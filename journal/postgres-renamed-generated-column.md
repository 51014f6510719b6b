# A plan that renamed a generated column could not contract

**Found by:** an independent tester. Release 0.4.0 contracts this plan.

**Symptom:** Contract and `disable-old-shape` failed with "BEFORE trigger's WHEN condition cannot reference NEW generated columns".

**Cause:** [The guard of a renamed column](postgres-old-names-until-cleanup.md) compares its old and new value in such a condition.

**Fix:** The guard leaves out a generated column, which no client can assign. A column with an identity keeps it.

**Test:** `DisabledOldShapeIT.renamedGeneratedColumnPassesTheTrialAndContract`.

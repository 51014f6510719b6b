# A key update hid a lossy row from contract

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `00420` became 420 without `--accept-loss`.

**Cause:** The row moved behind the counting scan, and the fence looked only at changed sources.

**Fix:** While fenced, a lossy row's key cannot change.

**Test:** `PlanCheckIT.nullPartOfAMergeAndAColumnNamedFoundAreRecoverable`.

# migrate rows failed on two collations

**Found by:** an independent test of the fixes for 0.3.0.

**Symptom:** It could not determine which collation to use.

**Cause:** The inspection's result inherited its arguments' collations.

**Fix:** The result has the collation C.

**Test:** `PlanCheckIT.lossyRowsOfColumnsWithTwoCollationsAreListed`.

# Contract deleted values from a column of the row type

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A history table's `old_row` lost its weight.

**Cause:** Only dependents of the columns were checked.

**Fix:** A stored column or type that contains the row type is refused.

**Test:** `PlanCheckIT.usersOfTheRowTypeAndDisabledStatisticsAreNamed`.

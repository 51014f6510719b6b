# Contract broke another table's trigger

**Found by:** an independent test of the PostgreSQL driver.

**Symptom:** A trigger on `items` ran `UPDATE t SET weight = ...`. After contract, every insert into `items` failed.

**Cause:** The checks looked for removed columns only in the triggers of the plan's table.

**Fix:** The `dependents` gate names every function that mentions the table and a removed column. The old version may need it until then, so a start is allowed. The match is textual, so `--force` skips it.

**Test:** `PlanCheckIT.functionsThatExpandOrContractWouldBreakAreNamed`.

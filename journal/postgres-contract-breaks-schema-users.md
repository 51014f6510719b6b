# Contract passed its gates, and every insert then failed

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A history trigger looked for its table in `TG_TABLE_SCHEMA`. A function with a pinned `search_path` did not find the table's sequence.

**Cause:** Contract moves the table and its sequences, and the gate looked only for the table's name.

**Fix:** The `dependents` gate also looks for the sequences' names, and for a trigger with both `TG_TABLE_SCHEMA` and `EXECUTE`. `--force` skips these.

**Test:** `PlanCheckIT.functionsThatExpandOrContractWouldBreakAreNamed`.

# The shipped address plan was refused

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `migrate start` failed with "could not determine which collation to use". No test ran the example file.

**Cause:** The immutability check's stub of `concat_ws` was inlined to a constant without a collation, which `nullif` then compared.

**Fix:** The stubs are PL/pgSQL, which is never inlined.

**Test:** `PostgresAddressSplitIT` runs the file through a move, a leader's kill, a rollback and contract; the driver's address tests read it too.

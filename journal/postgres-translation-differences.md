# Small differences from the documented translation

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Required fields were not enforced after contract. A column named `found` always verified as a mismatch. A merged null counted as lossy. `size` counted bytes in `SQL_ASCII`, where one invalid byte also stopped the conversion.

**Cause:** Contract kept only a constraint; PL/pgSQL's `FOUND` hid a parameter; the lossy test used `down`; the compiler assumed UTF-8.

**Fix:** Contract leaves a trigger for each required field. Parameters have generated names. The lossy test has its own functions. Operations that depend on the encoding are refused.

**Test:** Three tests of `PlanCheckIT`.

# A save after contract undid the split

**Found by:** the developer of [the guard for refined rows](postgres-save-crosses-refinement.md), who left it as an expected failure.

**Symptom:** The new version loaded a row before its refinement, and saved it after contract. The text was unparsed again, for good. A partial save mixed two addresses.

**Cause:** Contract dropped the guard with the migration's other triggers. Contract itself refines the last rows, so a client can be between its load and its save just then.

**Fix:** Contract creates the same triggers for the columns' final names. They need only the old column, which stays until cleanup.

**Cost:** Until cleanup, a handwritten update that assigns the unparsed column must still assign each field that has a value. PostgreSQL refuses `ALTER COLUMN TYPE` of a field meanwhile, because a trigger lists it.

**Not changed:** From contract on no translator runs, so other text that the new version writes stays as it was written.

**Test:** `RefinementRaceIT.loadedTextIsSplitAfterContract` runs every save of the race's table after contract, with both kinds of access.

# One address stopped all refinement

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A constraint on a new column rejected one split, and the next 1,000 addresses stayed unparsed.

**Cause:** The same batch was repeated.

**Fix:** The batch is bisected, and that row keeps its text unparsed.

**Test:** `ConversionIT.addressThatAConstraintRejectsStaysUnparsedAlone`.

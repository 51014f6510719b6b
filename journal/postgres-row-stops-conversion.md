# One row stopped the conversion

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A row that violated a `NOT VALID` check failed its batch without end, and was not listed.

**Cause:** A batch is one statement.

**Fix:** A failed batch is bisected. The row is listed as failed, and tried again when the table's constraints change.

**Test:** `ConversionIT.rowThatViolatesAConstraintIsListedAndTheOthersAreConverted`.

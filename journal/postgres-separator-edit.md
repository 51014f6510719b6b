# An old-shape edit shifted the fields of a split

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Changing the postal code turned the street `Dock 4, 12 Elm St` into a street and a city.

**Cause:** Translation rule 6 was not compiled.

**Fix:** `twoshape.carry_edit` implements it in the trigger.

**Test:** `WriterShapeIT.editOfSeparatedTextChangesOnlyItsField`; `OperationToSqlIT` compares it with Java on 3,000 edits.

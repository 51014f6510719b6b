# Refinement stored a field that violated a foreign key

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The owner added a key to a new column. Refinement stored a region that the parent lacked, under a validated key.

**Cause:** Conversion uses the replica role to skip the application's triggers, which also skips the keys' checks.

**Fix:** Its statement checks each key on a translated column itself, and locks the parent row. Text whose fields violate one stays unparsed.

**Test:** `ConversionIT.addressThatAForeignKeyRejectsStaysUnparsed`.

**Cost:** One catalog query for each batch. With such a key, the driver's role must be able to read and lock the parent's rows.

# Refinement stored a field that violated a foreign key

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The owner added a key to a new column. Refinement stored a region that the parent lacked, under a validated key.

**Cause:** Conversion uses the replica role to skip the application's triggers, which also skips the keys' checks.

**Fix:** Its statement checks each key on a translated column itself, and locks the parent row. Text whose fields violate one stays unparsed.

**Test:** `ConversionIT.addressThatAForeignKeyRejectsStaysUnparsed`.

**First attempt:** A second test found that it needed `UPDATE` on the parent, deadlocked with a transaction that had locked a parent, and compared `citext` as text.
It now uses the key's operator on changed values only, and queues a row again instead of waiting (`refinementNeitherWaitsForAParentNorNeedsToUpdateIt`, `amendmentChecksOnlyChangedValuesWithTheKeysOperator`).

**Cost:** One catalog query for each batch.

**Open:** PostgreSQL checks a key as the parent's owner, which the driver cannot. Without `UPDATE` on the parent it takes no lock. Without `SELECT`, or under row security, it checks nothing (`refinementChecksAKeyWhoseParentTheDriverCannotRead`); failing instead left a contract pending with the old shape closed.

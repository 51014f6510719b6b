# A row that changed partitions lost its new-shape values

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** 1,750 g became 1,000 g, and the address became unparsed.

**Cause:** PostgreSQL moves a row by an insert, which the trigger took for one of the old shape.

**Fix:** An update of the key stores a hash of the row in a transaction-local setting, and the insert that matches it keeps both shapes. So does a copy of a client-written row whose shapes agree.

**Test:** `PartitionsIT.rowThatMovesToAnotherPartitionKeepsBothShapes`.

**Costs and alternatives:** Trusting every inserted origin was rejected: a copied row could keep the fields of another address.

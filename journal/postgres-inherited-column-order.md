# A move reordered an inheritance child's columns

**Found by** an independent test of the PostgreSQL move.

**Symptom.** After the cutover, a positional `INSERT` stored two values swapped.

**Cause.** `pg_dump` puts inherited columns first, also one that was added to the parent later. Nothing compared the order.

**Fix.** The order is compared, so `plan check` refuses such a table with the remedy.

**Test.** `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

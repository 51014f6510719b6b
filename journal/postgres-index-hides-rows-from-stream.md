# An index made the standby skip plain updates and deletes

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** A table without a key had a hash index on a null value or, on version 17, an index with a generated column. After the cutover its rows were unchanged.

**Cause.** The apply worker searches through such an index, finds no row, and skips the change without an error.

**Fix.** `plan check` and the `catalog` gate refuse both indexes. On version 18, any skipped change also invalidates the verification, whatever its cause.

**Test.** In `MoveStandbyIT`, `indexesThatHideRowsFromTheStreamAreRefused` and `skippedChangeInvalidatesTheVerification`.

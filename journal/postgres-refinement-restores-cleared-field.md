# Refinement undid a write that cleared a field

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Between an old-shape write and its refinement, `SET unit = NULL` succeeded in the new shape. Then the unit was back.

**Cause:** The fields are null while the text is unparsed, so the trigger saw no change.

**Fix:** While the row is queued, an update that assigns null to a field and leaves out the unparsed column fails as a serialization failure. A save of the whole row still works.

**Rejected:** Cancelling the refinement would keep the unit in the text, and leave that unparsed for good.

**Test:** `WholeRowUpdateIT.fieldCannotBeClearedWhileItsRefinementIsPending`.

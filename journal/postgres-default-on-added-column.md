# A default on an added column overwrote old-shape inserts

**Found by:** an independent test of the fixes for 0.3.0.

**Symptom:** A weight of 7 read back as 0. The [fix for column defaults](postgres-column-defaults.md) caused this.

**Cause:** The owner's default replaced the one that marks an insert into the table.

**Fix:** A source with a value is overwritten only if the transaction has locked the view, or if it has a default and the session uses the new shape. `ShapeMaintainer` moves the owner's default to the view.

**Test:** `WriterShapeIT.defaultOfAnAddedColumnAppliesToTheNewShapeOnly`.

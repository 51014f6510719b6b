# A derived foreign key deleted a row of the old version

**Found by:** an independent tester.

**Symptom:** In expand, the old version moved an order to a customer whose code the plan cannot translate, and deleted the former customer. The order was deleted too.
With `null_value`, deleting the parent of that value deleted each row with a null reference.

**Cause:** A failed translation left the previous value in the new column, and the derived key acted on it. A `null_value` counted as keeping the column's values, so its key was derived.

**Fix:** A failed translation of a changed source sets the targets to null. A column with `null_value` gets no derived key, check or partial index.

**Rejected:** Clearing a referenced column too. Its key's `ON UPDATE CASCADE` could then carry the null into the children, and the trigger would derive their old columns from it. Such a column keeps its value.
If it also references another with an action, neither choice is safe, and the write fails.

**Tests:** `ForeignKeyActionIT.failedRowIsNotDeletedWithItsFormerParent` and `nullIsNotDeletedWithTheParentOfItsNullValue`.

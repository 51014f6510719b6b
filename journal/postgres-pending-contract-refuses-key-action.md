# A pending contract refused a foreign key's action

**Found by:** an independent tester.

**Symptom:** While contract waited for a lock, the new version could not delete the parent of an `ON DELETE SET NULL` key: "shape v1 of this table does not exist any more".

**Cause:** The old key's action changes the old column, and a pending contract refuses every such change.

**Fix:** The row trigger exempts a key's action, by the condition that the usage counters already had.

**Not changed:** The `table-lock` gate probes only the plan's tables, although dropping a key also locks its parent.

**Test:** `ForeignKeyActionIT.actionPassesThePendingContractsFence`.

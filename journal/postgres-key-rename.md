# Renaming a key column failed writes, and emptied the queue

**Found by:** a review of the fix for [the owner's DDL](postgres-outdated-trigger.md). Work on its first symptom found the second.

**Symptom:** For half a second, writes failed with `record "new" has no field "id"`. And the `conversion` gate opened although a row had failed.

**Cause:** The trigger named the key's columns in its text. The queue names them too, so after a rename its entries matched no row and were deleted.

**Fix:** Each key column has a function with an SQL-standard body, which follows a rename; the trigger falls back on these. Each function's parameter keeps the name that the queue uses.
If the key gets other columns, the workers wait until the trigger is generated again, and the scan restarts.

**Test:** `KeyChangeIT`.

**Failed attempt:** Restarting the scan was not enough, because a worker with a cached layout deleted the new entries. A worker now skips entries that lack its key's columns.

**Cost:** One subtransaction without writes per row, where the trigger reads the key.

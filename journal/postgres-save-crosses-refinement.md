# A save that crossed refinement undid the split, or mixed two addresses

**Found by:** two independent testers, one with Django and one with partial saves.

**Symptom:** The new version loads a row that the old version has just written, and sees only unparsed text. Refinement runs, and the client then saves.

- A save of the whole row restored the text and marked it as written by a client, so nothing split it again. With 30 ms between load and save, that hit 39 of 40 rows.
- A save of the changed columns kept the derived ones that it omitted. `9 Oak Ave` in Denver got the unit of the previous address in Seattle.
- `SET address_unparsed = NULL` erased the address before refinement, and did nothing after it.

**Cause:** Refinement fires no trigger of the application, so no version column shows it. The row trigger compared values only.

**Fix:** Such a client has seen null fields, so any save of the address that is valid before refinement assigns the unparsed column. `RefinedRowGuard` is a trigger on that column.

- Null fields with the old column's own text are no change.
- Any other update that clears the text must assign each field that has a value. Otherwise it fails with `23514`.

Both rules also hold for fields that a client wrote, because refinement stores a carried edit with the same negative origin.

A trigger can learn only whether a statement assigns any column of a list, so each field has a trigger (`StampMarks`). These have a `WHEN` condition and the default mode. A conversion's batch then pays no call for them, and the standby skips them.

Refinement also continues during `migrate pause`, which had kept every new address unsplit.

**Rejected:**

| Option | Why |
| --- | --- |
| Fail the partial save with `40001` | A handwritten statement would be retried forever |
| Set the omitted fields to null | That is right for a client that loaded the text, and loses a unit for one that loaded the fields |
| Fail the whole-row save | It is the default of Django and Hibernate, and most would fail |
| Refine all unparsed text, whoever wrote it | It would also cover the first open case below. But no write of the unparsed column would read back as written |

**Costs:** A handwritten update that sets some fields and clears the text now fails on a split row with other fields. To put a split row's own text back as unparsed takes two updates.

**Still open:**

- Text that a client loads unparsed stays so if it is copied to another row, or saved over a later address or after contract. Nothing tells that from a deliberate write. Only a split inside the old version's write would end it. `RefinementRaceIT` has the copy as an expected failure.
- For `MERGE`, PostgreSQL reports the columns of all actions together, so one action can hide what another omits.

**Test:** `RefinementRaceIT.saveGivesOneRowOrAnErrorInEveryOrder` runs 13 saves, and two more with `access: table`, before and after a split and a carried edit. `refinementContinuesDuringAPause` covers the pause.

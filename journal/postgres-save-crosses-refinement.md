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

A trigger can learn only whether a statement assigns any column of a list, so each field has a trigger (`StampMarks`). These have the default mode, so conversion and the standby skip them.

Other unparsed text that the new shape writes is queued, and split like an old-shape write.

**Wrong first choices:**

- Such text at first stayed as written, for the sake of translation rule 1. An independent tester then let both Django versions edit addresses. Outdated saves put loaded text over a later address, and 51 of 1,085 rows ended unparsed.
- The triggers of the fields at first had a `WHEN` condition, which PostgreSQL parses for each statement. See the table.

| µs for an update of the new address, median of three, at a load of 60 to 97 | pgroll's design | `access: table` | `access: view` |
| --- | --- | --- | --- |
| Before the fix | 117 | 87 | 173 |
| With `WHEN` | 117 | 200 | 263 |
| With the test inside the function | 80 | 110 | 157 |

Refinement also continues during `migrate pause`, which had kept every new address unsplit.

**Rejected:**

| Option | Why |
| --- | --- |
| Fail the partial save with `40001` | A handwritten statement would be retried forever |
| Set the omitted fields to null | That is right for a client that loaded the text, and loses a unit for one that loaded the fields |
| Fail the whole-row save | It is the default of Django and Hibernate, and most would fail |

**Costs:** A handwritten update that sets some fields and clears the text now fails on a split row with other fields. Until contract, no client can keep text unparsed that the translator can split.

**Later fixes:** [a save after contract](postgres-save-after-contract.md), and [a `MERGE` with several actions](postgres-merge-hides-omitted-field.md).

**Test:** `RefinementRaceIT.saveGivesOneRowOrAnErrorInEveryOrder` runs 13 saves, and two more with `access: table`, before and after a split and a carried edit. `loadedTextIsSplitInACopyAndOverALaterAddress` and `refinementContinuesDuringAPause` cover the rest.

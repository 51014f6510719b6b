# One action of a `MERGE` hid the field that another omitted

**Found by:** a developer, from the code of [the guard for refined rows](postgres-save-crosses-refinement.md).

**Symptom:** The new version loaded a row before its refinement, and saved another address with a `MERGE` whose action omitted `unit`. Another action assigned it. The row became `9 Oak Ave, Apt 4B, Denver`, with the unit of the previous address.

**Cause:** PostgreSQL fires an `UPDATE OF` trigger for each row of a `MERGE` if any action assigns the column. The same hid an action that cleared a field of a row whose refinement was pending.

**Fix:** No value and no trigger event shows the action, so `merge-actions.sql` reads the statement's text: the client's, a nested or dynamic statement's, an SQL function's, or a prepared statement's.
If a statement has several `UPDATE` actions, it lists the columns of each. A row is refused if an action that assigns the text and every changed field omits a field that keeps its value.

**Bugs of the first version,** found by an independent tester:

- The one cached result was keyed by the whole call stack, so the triggers of two split columns evicted each other. A save of 2,000 rows with the word `Emergency` took over 40 s. The client's text now has a cache of its own, and each trigger has one for a nested statement (`RefinementRaceIT.textOfABulkSaveIsParsedOnceForAllTriggers`).
- A dollar-quoted value, a column named `matched`, a `RETURNING` list or `f(a, unit = 'x')` hid an omitted field. The list of assignments is now read by its tokens and their nesting.

**Rejected:** Refusing every `MERGE` with two `UPDATE` actions. That would also refuse one whose actions each assign the whole address or none of it.

**Costs:** An update that assigns the unparsed column of a split row calls one more function, which reads the call stack. The text is searched once per statement, and parsed only if it has the word `MERGE`. The time was not measured.
A row that a complete action leaves unchanged is refused if the statement also has a partial action.

**Test:** The nine `MERGE` saves of `RefinementRaceIT.saveGivesOneRowOrAnErrorInEveryOrder`.

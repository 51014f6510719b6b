# The plan check named harmless functions

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A function was refused for the table's name in a comment or message, for a row parameter of which it read one field, for `SELECT DISTINCT *`, or for another table's `*` in a join or after `RETURNING`.

**Cause:** The patterns of the [check for positional use](postgres-row-type-functions.md) were too wide.

**Fix:** It ignores comments, messages and a declaration's subquery, and accepts an input parameter that is only used by field. A `*` must belong to the table.

**Test:** `PlanCheckIT.functionsThatOnlyMentionTheTableOrReadFieldsAreAccepted`.

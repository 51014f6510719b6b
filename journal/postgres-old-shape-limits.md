# Expand breaks a prepared SELECT * and COPY without columns

**Found by:** a review of the project's documented limits.

**Symptom:** Both fail with an error from expand on. The first works again once it is prepared anew.

**Cause:** Both depend on the table's column list, and expand adds columns.

**Why it stays open:** PostgreSQL has no hidden columns. So either the old name stops being the table that has the new values, or those values are stored elsewhere.

- A view for the old shape was tried. It rejected `COPY FROM` and `xmin`, so more of the old version broke.
- A second table would make the new shape a join, which has no upsert, and the shapes would no longer be one row. Both are promised.

No check can refuse the plan instead, because another session's prepared statements are not visible.

**Test:** `ShapeKnownIssuesIT.preparedSelectOfAllColumnsSurvivesExpand` and `copyWithoutAColumnListSurvivesExpand` are expected to fail.

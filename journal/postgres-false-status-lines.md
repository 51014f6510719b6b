# Three lines of output were false on PostgreSQL

**Found by** an independent tester, who followed the manual with a real application.

| Line | Cause | Now | Test |
| --- | --- | --- | --- |
| "0 unparsed" after a migration, with 8 such rows | Only a running migration's plan names that column, so nothing was counted | The count is unknown, and the line omits it | `MigrationTest.verificationAfterTheMigrationReportsNoCountOfUnparsedRows` |
| Contract "deletes these columns" | The text was the row store's. PostgreSQL keeps them until cleanup | It names cleanup | `ConfirmationTest.columnsThatStayUntilCleanupAreNotDeletedByContract` |
| "Site copy done, 0 bytes" after 20,000 rows | The size is the planner's estimate, which is 0 before the first `ANALYZE` | It omits a size of 0 | None |

The files' real sizes were rejected, because reading them takes a lock on each table.

A fourth remains: the error for a missing required value names no column.

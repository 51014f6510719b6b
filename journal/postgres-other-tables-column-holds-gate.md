# Another table's column kept `shape-quiet` closed

**Found by.** An independent tester.

**Symptom.** The new version's `SELECT t.street, customers.address FROM t JOIN customers` counted for the old shape, so contract needed `--force`.

**Cause.** A statement was judged by its set of names, without their qualifiers.

**Fix.** An old name does not count if its qualifier is another table that has such a column, or that table's alias. It still counts if the qualifier may also stand for the migrating table, a subquery or a `WITH` query.

**Test.** `StatementStatisticsIT.columnOfAnotherTableIsNoUseOfTheOldShape`.

# PostgreSQL 18 counts the table's and the view's reads in one entry

**Found by.** An independent reviewer, from PostgreSQL's source.

**Symptom.** With `access: view`, contract passed beside a reader of an old column. PostgreSQL 17 held it.

**Cause.** From 18, a query id hashes a relation's name and a column's number. The view has the table's name, so `SELECT weight FROM t` and the new version's read of the view's second column are one entry, with the text of whichever ran first.

**Open.** No fix exists within one role. The entry is then the only counter, and its calls are equal whichever version makes them. Counting them for the old shape lets the new version hold the gate for ever, and not counting them hides the reader.
Resetting the entry at each sample only samples it. Padding the view, so that no number is shared, would change its `SELECT *`. The gate now says that such reads are only sampled, and advises a role for each version.

**Test.** `StatementStatisticsIT.readThatSharesAnEntryWithTheViewIsSeen` is an expected failure.

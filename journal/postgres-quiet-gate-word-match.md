# shape-quiet counted any statement that contained the table's name

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** `INSERT INTO events VALUES (1, 'orders')` with a foreign key to `orders` kept the gate closed, as did `SELECT count(*) AS orders` from a view. A reader whose `application_name` was `pg_cron` was not counted.

**Cause:** The [count of rare readers](postgres-rare-reader.md) looked for the name as a word anywhere in the statement, and left out every client named `pg_*`.

**Fix:** It skips a foreign key's queries, cascades included, ignores literals and comments, and requires the name where a relation can be. It leaves out only the driver, `pg_dump` and `pg_restore`.

**First attempt:** A second test found that it took an apostrophe in a quoted alias for a literal, and scanned a batch of 500 queries in 1 s instead of 12 ms. It now skips a text without the name, and also looks up the statement of an `EXECUTE`.

**Test:** `ShapeUsageIT.readIsCountedOnlyIfTheQueryHasTheTableAsARelation`.

**Cost:** This is no parser, and the hook cannot see the parsed query (`columnWithTheNameOfTheTableIsNoRead`, an expected failure). A query through a view is still counted if a column of the table's name follows both a `FROM` and a comma, as in `ORDER BY count(*), orders`. That only holds back contract, and ends when the client gets the new `search_path`.

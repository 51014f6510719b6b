# Moving a table back before a detach stopped the stream

**Found by** an independent test of the PostgreSQL driver.

**Symptom.** After the `CALL twoshape.move_table_back` that contract prints, the standby failed with `cannot use relation "public.notes" as logical replication target`.

**Cause.** The call is DDL, which is not replicated, and at the standby a view holds that name.

**Fix.** The call is refused while the database replicates, and contract's message says to detach first.

**Test.** `MoveProgressIT.databaseWithManyRelationsMovesBackAfterContract`. `MoveExpressionsIT` makes the call after a detach.

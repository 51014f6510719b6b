# After a replayed contract, no command listed the failed rows

**Found by** an independent tester of restores.

**Symptom.** A restored primary waited for a failed row, and `migrate rows --failed` said that the table has no migration.

**Cause.** The command asked the control log, and made an exception only for `--lossy`.

**Fix.** For a table with a retired shape, the database answers.

**Test.** `PostgresIT` checks that the command reaches the database after contract. The tester's script, which restores a dump, lists the row.

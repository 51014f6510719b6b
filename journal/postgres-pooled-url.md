# The driver's settings stayed on a pooled connection

**Found by** an independent tester of the connectors.

**Symptom.** After `plan check` with the application's PgBouncer URL, 175 of 429 inserts failed on the driver's `search_path`. With a newer PgBouncer, 6 of 30 `SERIALIZABLE` transactions ran as `READ COMMITTED`.

**Cause.** Each session starts with session-level `SET` statements, and nothing checked that its backend was its own.

**Fix.** The first statement of that script fails unless `pg_backend_pid()` is the process id of the login, which PgBouncer invents. The server then skips the rest, so the test costs no round trip.
It is a division and no `DO` block, because each process id would give a block its own entry in `pg_stat_statements`.

**Cost.** A pooler in session mode is refused too.

**Test.** `ConnectionFormsIT.pooledUrlIsRefusedBeforeAnySetting`.

# No move worked on PostgreSQL 17

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** The copy never started, with `LOCK TABLE can only be used in transaction blocks`.

**Cause.** Only version 18 treats a pipeline of statements as a transaction block, and the tests had run only on 18.

**Fix.** The statements run inside a function.

**Test.** Every test of a move, with version 17 first on `PATH`.

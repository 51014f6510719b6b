# The copy stayed at 99%, and status named no problem

**Found by** an independent test of the PostgreSQL move.

**Symptom.** That happened with a row that violated a `NOT VALID` constraint, a check function that called another without its schema, and four shards on one server.

**Cause.** The copy checks every constraint, with an empty `search_path`. Four apply workers left none for a copy.

**Fix.** `NOT VALID` constraints are added after the rows. `plan check` searches the functions that the standby would call for unqualified names, and checks the servers' limits.
That search is textual, so `StreamMonitor` reports a copy that still fails, or lacks a worker.

**Test.** The three of [the stream's errors](postgres-stream-stops-silently.md).

# An attempt to split inside the client's transaction (failed)

**Problem.** A Java translator splits an old-shape write [in a later transaction](postgres-deferred-refinement.md). The brief asks for one atomic write. A second, handwritten translator in PL/pgSQL was ruled out, because two implementations of 3,000 lines would disagree.

**Attempt.** The row trigger calls the real translator in the driver, and waits for its answer. `NOTIFY` and tables show nothing before the commit, and an extension needs a superuser.
So the trigger published the text as advisory locks, 4 bytes each. A Java thread polled `pg_locks`, ran `PostalAddressTranslator`, and committed the fields to an unlogged table, which the trigger polled for up to 100 ms.

These are medians of one run on PostgreSQL 18, without fsync, on a loaded machine:

| Insert | Time | Rows that were split |
| --- | --- | --- |
| One row, without the trigger | 0.11 ms | |
| One row | 2.1 ms | 300 of 300 |
| 1,000 rows, without the trigger | 3.5 ms | |
| 1,000 rows | 1,558 ms | 1,000 of 1,000 |
| One row, with 30 ms before each of the driver's statements | 61 ms | 20 of 20 |
| One row, under `REPEATABLE READ` | The timeout | 0 of 20 |
| One row, with no driver | The timeout | 0 of 20 |

**Why it fails.** It works in the plain case, at 19 times the latency, and 450 times for a bulk write. An answer through advisory locks could serve the stricter isolation levels.
But without a driver, the trigger must either fail the old version's write, so that an election stops the application, or store unparsed text, which is the present behavior. The text is also readable in `pg_locks`, by every role.

**Not tried.** PL/Java needs a superuser, and managed services lack it. Compiling the translator's bytecode to PL/pgSQL would need an interpreter for Java's library too, and for the 1 MB of place names.

`ShapeKnownIssuesIT.oldShapeWriteIsSplitAtomically` stays an expected failure.

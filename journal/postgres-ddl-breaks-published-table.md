# `twoshape ddl` broke a published table

**Found by** an independent tester of the PostgreSQL move.

**Symptom.** A generated column on a table without a key failed the application's updates on version 18. A `json` column on such a table stopped the stream, and so did forced row security.

**Cause.** The checks for these cases ran in `plan check` and in the cutover's gate, which is after the commit.

**Fix.** Before each commit, the command runs the same queries on the published tables that the transaction has locked for DDL, and rolls back on a finding. It also refuses a trigger that would fire at both sites.
A transaction may drop a key and add another. But its writes in between would be streamed without a key, so a table is also checked after each statement that writes it.

**Cost.** Replacing the primary key of a table with a `json` or generated column needs one transaction. The checks run while the statement's locks are held, which was not timed.

**Test.** `DdlGuardsIT.statementThatBreaksAPublishedTableIsRolledBack`.

# A write that spanned a rename changed its meaning at the standby

**Found by** an independent tester of the PostgreSQL move.

**Symptom.** A client wrote a row, `twoshape ddl` renamed an enum label or a schema or added an attribute to a composite type, and the client committed. The stream stopped for good.
If the old name had passed to another label or schema, the standby stored another value or used another table. A commit after the next comparison went unnoticed, and the cutover passed.

**Cause.** Logical decoding prints a row with the catalog at its write, and the standby reads it with the catalog at its commit. The design assumed that a statement's own locks keep those equal, but these statements lock no table.
The comparison that follows DDL did not wait for open writers either.

**Fix.** The command lists the definitions of types before and after each statement: labels, attributes, a table's schema, a domain's constraints, and the functions that checks and generated columns call directly.
It locks each published table that contains a changed type in `SHARE` mode, under the file's lock timeout. A new label changes no existing definition, and locks nothing.

DDL by hand cannot be ordered. So a comparison first waits for its table's open writers, and then finds the wrong row.

**Rejected, by reasoning.**

- Locking every published table. A busy database would rarely grant all those locks within 200 ms each.
- Letting every comparison wait for open writers. One idle transaction would then hold `copy-verified`, which `--force` does not open. It waits only if the table's schema, an enum or a composite type has changed since the move began.

**Cost.** Such a statement waits for those writers, and blocks new ones until its commit. Each statement of a file reads the definitions once or twice more, which was not timed.

**Tests.** `DdlGuardsIT.noWriterSpansAChangeOfItsTypeOrSchema` and `comparisonWaitsForAWriterThatSpansDdlByHand`.

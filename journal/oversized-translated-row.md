# Contract left a row over the size limit

**Found by** an independent test of import and export.

**How it showed.** A plan doubled a row of 140,000 bytes. Every gate opened; afterwards no patch of the row succeeded, and the table's export did not import.

**Cause.** Only the written shape was limited.

**Fix.** Such a row counts as failed in `plan check`, `migrate rows` and verification. From dual-shape on, a write that takes either shape over the limit is refused. A row that is already over it stays writable. Conversion is unchanged, so replicas that are upgraded during a backfill stay equal.

**Test.** `WrittenValuesTest.rowThatThePlanMakesTooLargeIsReportedAndStaysWritable`.

**Cost.** The derived shape could formerly be up to 512 KiB. A row that an earlier release contracted must be shortened before its export imports.

# A control leader's crash stranded the copy

**Found by** an independent test of the PostgreSQL move.

**Symptom.** After a kill during the schema's restore, status said to drop the standby's database. `DROP DATABASE` failed on its subscription, its slot or the driver's sessions.

**Cause.** The dead leader's transaction still committed, after its successor had seen an empty database and chosen a new copy id. The empty target had no control row to fence it.

**Fix.** The control row exists before the restore, which locks it. A standby that is no current copy loses its subscription and slot, and the message names `WITH (FORCE)`.
`SELECT twoshape.abandon_copy()` does the same for a current one.

**Test.** `MoveStreamIT.nextTermContinuesASchemaRestoreAndReplacesAnOldPassword` and `errorsOfTheCopyAndTheStreamAreReportedWithRemediesThatWork`.

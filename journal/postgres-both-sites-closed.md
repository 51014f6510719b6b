# A cutover failed after its decision

**Found by** an independent test of the PostgreSQL move.

**Symptom.** With a role that had only `CONNECT` and was missing at the target, or a sequence that was widened at the source only, both databases refused the application without end.

**Cause.** `GRANT CONNECT` and `setval` first ran after the decision. The check of roles missed database grants, and that of the catalog missed sequences.

**Fix.** Both checks cover these. The drain proof now sets the sequences and requires the catalogs and roles that were compared, so a failure aborts the cutover.
Opening skips a role or sequence that has been dropped since.

**Test.** `MoveCatalogIT.ddlAtEitherSiteStopsASealThatTheGatesHaveAllowed` and `rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

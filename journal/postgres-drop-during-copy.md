# A table that was dropped before its copy stopped the move

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** The copy failed without end, and the standby refused to drop its table.

**Cause.** The subscription was refreshed only once every table had been copied.

**Fix.** It is also refreshed when an uncopied table has left the publication.

**Test.** `MoveStandbyIT.tableThatIsDroppedBeforeItsCopyDoesNotStopTheMove`.

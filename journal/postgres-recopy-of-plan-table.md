# The remedy for a differing table did not work for the plan's own

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** After it was dropped and created at the standby, the `catalog` gate stayed closed.

**Cause.** The driver's view and triggers went with it.

**Fix.** For that table, the message offers only a new copy of the database.

**Test.** `MoveStreamIT.changeThatIsUndoneStillInvalidatesTheVerification`.

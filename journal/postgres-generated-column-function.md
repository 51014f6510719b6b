# Replacing a generated column's function changed values

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** A row was inserted between the replacement at the source and that at the target. It had 21 before the cutover, and 19 after.

**Cause.** Each site computes its own generated columns, and no fingerprint covered functions.

**Fix.** That of a table with a stored generated column covers all the application's functions, since one can call another.

**Test.** `MoveStreamIT.changeThatIsUndoneStillInvalidatesTheVerification`.

# Verification reported a mismatch between equal tables

**Found by** an independent test of the PostgreSQL move.

**Symptom.** A client kept inserting and deleting a duplicate of a row in a table without a key. About one verification in ten failed.

**Cause.** Equal versions at the primary before and after the standby's read did not exclude a duplicate that existed only in between.

**Fix.** For such a table, the standby's version must be unchanged too.

**Test.** `CopyVerifierIT`, which scripts the standby's changes.

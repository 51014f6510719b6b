# A derived constraint acted at another moment than its original

**Found by:** an independent tester.

**Symptoms:**

- The old version's swap of two ranks failed while the replacement of a deferred unique constraint was built. `SET CONSTRAINTS name DEFERRED` missed the replacement until contract.
- After a rename, a delete failed for good, because the replacement cascaded after another key's check.

**Cause:** PostgreSQL builds no deferrable index concurrently, two constraints cannot share a name, and keys fire in the text order of their ids. The driver can change none of these.

**Fix:** The checks `deferrable-constraint` and `foreign-key-order` stop the plan before any change. A foreign key that is `INITIALLY DEFERRED`, as each of Django's is, causes neither.

**Test:** `DerivedConstraintsIT.planCheckNamesEachConstraintThatWouldActAtAnotherMoment`.

**Not covered:** A constraint that the owner adds during the migration.

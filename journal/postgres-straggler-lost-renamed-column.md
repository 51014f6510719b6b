# A straggler's insert lost a renamed column's value

**Found by:** an independent tester.

**Symptom:** After a plan that only renames `note`, an insert from `json_populate_record` succeeded and stored null.

**Cause:** The function ignores a key that is no column. A rename had no insert guard, because any write to such a column seemed right.

**Fix:** The column is renamed only at cleanup, and the insert guard applies to renames too. See [the design](postgres-old-names-until-cleanup.md).

**Tests:** `CleanupIT.contractRefusesAStragglerThatUsesItsOwnView`, `StragglersIT`.

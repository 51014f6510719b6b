# A straggler's edited copy of a row lost its edit

**Found by:** a developer's expected-failure test.

**Symptom:** After contract, with the table's triggers disabled, an insert of a copy with another old value succeeded. The new shape ignored that value.

**Cause:** The copy had the marker that the check tests, and only a trigger looked at the old columns.

**Fix:** The check also compares the row with its stamp. The new version's writes of translated columns then fail without triggers too, because they would leave an old column outdated. See [the design](postgres-old-names-until-cleanup.md).

**Tests:** `CleanupIT.stragglerCannotFillAnOldColumnInARowCopyWhileTriggersAreDisabled`, `StragglersIT`.

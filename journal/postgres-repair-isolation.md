# One table's failed repair stopped another's refinement

**Found by:** an independent test of the fixes for 0.3.0.

**Symptom:** Addresses stayed unparsed after an `ADD COLUMN`.

**Cause:** The repairs ended at the first error, and the workers waited for them.

**Fix:** Each table is repaired by itself, and the workers wait only for an upgrade. A column that takes a target's name is left out of the view, and blocks contract.

**Test:** `ConversionIT.brokenRolledBackTableDoesNotStopTheRepairsOfAnother`.

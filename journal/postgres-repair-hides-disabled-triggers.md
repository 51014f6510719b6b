# A repair of the view erased the evidence of disabled triggers

**Found by:** an independent tester.

**Symptom:** One transaction disabled the triggers, added a column and updated a replaced one. The new shape kept its outdated value, every gate was open, and `--accept-loss` retired the only right value.

**Cause:** The driver follows a new column by creating its triggers anew, enabled. It looked for disabled ones only afterwards.

**Fix:** The reinstallation first records the bypass and restarts the scan, under the table's lock, as a change of phase does. The regeneration after an upgrade had the same mistake.

**Test:** `UnconvertedRowIT.reinstallationRepairsAWriteWithoutTriggers`.

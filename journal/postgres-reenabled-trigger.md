# After ENABLE TRIGGER, address changes missed the new shape

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The second of two writes was not translated.

**Cause:** The statement makes the trigger an ordinary one, which the driver's updates skip. Its marker stayed in the row, and the next write was taken for the driver's.

**Fix:** A marker counts only if the statement changed it. A batch fails unless the trigger fires always. `ShapeMaintainer` restores that mode, scans again and voids the verification.

**Test:** `ConversionIT.reenabledTriggerTranslatesEveryWrite`.

**Costs and alternatives:** A row that was updated while the trigger was disabled is reported, not repaired, since either side may be the newer one.

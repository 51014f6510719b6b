# The lost slot of one table's copy was not reported

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** The source wrote more than `max_slot_wal_keep_size` during one table's copy. The copy stayed at 99%, and status named no problem, or a missing worker.

**Cause.** Only the main slot was checked.

**Fix.** A copied table without a valid slot abandons the copy, and status names the setting.

**Test.** `MoveStandbyIT.lostSlotOfOneTablesCopyAbandonsTheCopy`.

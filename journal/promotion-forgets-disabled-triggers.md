# A promotion forgot that the table's triggers had been disabled

**Found by** an independent tester of the operator's tools.

**Symptom.** The owner updated a row with the triggers disabled while no control node led. The primary site was then lost. At the survivor, the row kept its outdated new shape, which the new version read.

**Cause.** The driver finds such a write by the triggers' versions in the primary's catalog, and the stream carries no DDL. A cutover reads that evidence first; a promotion cannot.

**Fix.** The transaction that opens the survivor records a bypass for every table with translating triggers, and restarts the scan (`assume_bypass`). A rollback keeps the record, so a discard waits for its scan too.

**Rejected.** The heartbeat could carry the triggers' state, and save the scan. But only a control leader writes heartbeats, and a leader would have repaired the row anyway.

**Cost.** One more scan of each migrating table after a promotion, before its verification. It writes only outdated rows.

**Test.** `SitePromotionIT.survivorTranslatesAWriteThatPassedNoTrigger`.

# After an upgrade, a cutover could precede the driver's new tables

**Found by** one failure of `Format3MoveUpgradeIT.cutoverRollsBackAlthoughBothSitesHadRecordedABypass` on a busy machine.

**Symptom.** After the rollback, the standby's subscription lacked the four tables that format 4 replicates. One of them records writes that passed no trigger.

**Cause.** The driver adds those tables to a running move like any new table. The gates waited only for the application's tables, through their verification.

**Fix.** The `catalog` gate waits until both subscriptions have all of the driver's tables.

**Test.** `Format3MoveUpgradeIT.rollbackWaitsUntilTheStreamsCarryTheDriversNewTables`.

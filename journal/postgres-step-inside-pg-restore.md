# A cleanup or discard inside `pg_restore` was recorded without effect

**Found by** an independent tester of restores.

**Symptom.** A dump from before the step was restored while a control node ran. The old columns and triggers stayed, and the next plan was refused.

**Cause.** The leader steered the database once `twoshape.control` had its row. A step finds its table by a trigger, which `pg_restore` creates later, so it took the table to be dropped.

**Fix.** The schema has the materialized view `twoshape.restore_marker`. A restore creates it empty, and refreshes it in its last pass. No process uses a primary's control row while it is empty.

**Rejected.** A trigger, an index or a policy as the marker: with several jobs, any of them can precede the table's triggers. A grant: `--no-acl` never restores it.

A dump of an earlier release has no marker. Its upgrade waits for one of the driver's triggers, which a restore with one job creates after every row and index.

**Remaining.** With several jobs, such a dump's trigger can come early.

**Tests.** `RestoredContractIT.cleanupOrDiscardWaitsForTheEndOfARestore` and `DriverSchemaIT.earlierFormatIsNotUpgradedInsideItsRestore`.

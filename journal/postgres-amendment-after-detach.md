# A PostgreSQL move could not be amended after a detach

**Found by** an independent test of the operator's tools. It came with detach during a migration, and was never released.

**How it showed.** After a detach before the cutover, `migrate amend` was refused because the target was unreachable or not empty. Without `target_site` it was refused for changing that.

**Cause.** `PlanInspector` checked the target whenever the epoch did not replicate, which used to imply a start.

**Fix.** It does so only for a start. An amendment begins no copy.

**Test.** `UpgradeRemediesIT.moveCanBeAmendedAfterItsStandbyIsDetached`.

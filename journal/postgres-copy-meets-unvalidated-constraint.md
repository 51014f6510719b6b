# A copy kept failing on a `NOT VALID` constraint that the standby already had

**Found by** an independent test of the upgrade.

**How it showed.** A copy that 0.2.0 had started stayed at 99% after the upgrade. A table that is created at both sites during a move, with such a constraint, failed in the same way.

**Cause.** Only the restore of the schema dropped the standby's unvalidated constraints.

**Fix.** After an error of the subscription, the standby suspends the unvalidated constraints of the tables that it still copies, and of their parents, as it does with foreign keys.
It adds them again when the copy is complete. Waiting for an error keeps the lock request away from a copy that works.

**Test.** `UpgradeRemediesIT.copyPassesAnUnvalidatedConstraintThatTheStandbyAlreadyHas`.

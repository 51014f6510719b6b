# A lost target took the control log with it

**Found by:** the project's own list of limits.

**How it showed:** By default the voters moved to the target before the seal. If it failed then, the source could neither abort nor roll back.

**Cause:** The default of [decision-at-target.md](decision-at-target.md).

**Fix:** The source decides unless the operator passes `--decide-at target`, and the code that chose by lag is gone. The command now waits for the voters to follow: otherwise switching the old site off just after its success stops the control log.

**Tests:** `VoterMoveFaultTest.targetThatIsLostDuringTheSealLeavesTheSourceInControlByDefault` and `oldSiteCanBeLostAsSoonAsTheCutoverCommandHasSucceeded`.

**Cost:** one link round trip of pause. That entry measured a median of 65 against 34 ms in the simulator at a 30 ms link; it was not measured again. The change of leader after the cutover also restarts `switch-interval`, so a prompt rollback starts later by the duration of the move.

**Later:** [delegation](delegated-decision.md) replaced both the voters' move before the seal and this default.

# A hung standby could delay the end of a move by two minutes

**Found by** a developer, who ran the driver's tests with random delays of up to 800 ms before its statements.

**Symptom.** `MoveStreamIT.targetIsClosedFromTheStartAndAfterANewGrant` timed out in its rollback to baseline. Status said that a statement of `StreamSetup` had waited at the standby for over 10 s.

**Cause.** When a standby is detached, the controller cancelled the steps whose statement was waiting there at that instant. A step that had read the earlier orders and was still at the primary went on to the standby afterwards. Its statements have a timeout of 2 minutes, and the move ends only with its next step.

**Fix.** The controller cancels the running step of `StreamSetup`, wherever it is. The other steps keep the earlier rule, because the end of a move does not wait for them. A bulk job has the same window, which was not reproduced and is unchanged: cancelling it would also end an index build at the primary.

**Test.** `MoveStreamIT.stepThatReachesAHungStandbyAfterTheRollbackDoesNotDelayIt` holds the step at the primary until the rollback is committed.

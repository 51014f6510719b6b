# A new control leader reported a cutover as done before the voters moved

**Found by** an independent review of the cutover's tests, in the simulator.

**How it showed.** The control leader lost power just after the handover. The command succeeded 120 to 400 ms before the voters left the old site, which was then not yet safe to switch off.

**Cause.** The command does not wait if the new primary has no control quorum, and a new leader has not heard from the learners yet.

**Fix.** In its first 5 s, a leader does not conclude that.

**Test.** `VoterMoveScheduleTest.defaultCutoverSucceedsOnlyAfterTheMoveUnderANewLeader`.

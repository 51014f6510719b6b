# A drained control node was reported as down

**Found by:** an independent test of the operator's commands.

**How it showed:** After `node drain`, a running control node was `down` in status and metrics, and its `/readyz` said that the group had no leader.

**Cause:** It had left the control group, from which its liveness is read.

**Fix:** It returns as a learner until it is removed. It first leaves as before, because a direct demotion would skip the rule that protects against its old disk ([membership-changes.md](membership-changes.md)).

**Tests:** `PlacementTest.drainedControlNodeStaysLiveWithoutAVote`.

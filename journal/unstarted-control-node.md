# A control node that had never started blocked the voters' move

**Found by:** an independent test of the control log.

**How it showed:** After `node add --role control` and a cutover, the voters stayed at both sites, and the rollback waited at `control-voters` without naming the node.

**Cause:** The target was sized by the current voters, of which there are up to six during a move. It then included the new node, which Raft never promotes.

**Fix:** The target is sized by the other site's voters, and leaves out a node that has never caught up. A rollback or detach waits for no change within a site, and the gate names the failed nodes.

**Tests:** `VoterMoveFaultTest.controlNodeThatHasNeverStartedStaysALearner`.

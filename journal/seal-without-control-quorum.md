# A cutover sealed just after the target had lost its control quorum

**Found by** an independent test of the cutover's promises.

**How it showed.** Two of the target's three control nodes were killed 0.1 s before `migrate advance`. The cutover completed, and the voters could not follow.

**Cause.** `control-quorum` used Raft's health, which outlasts a failure by an election timeout, and probes up to 4 s old. The preflight refreshed only the shards.

**Fix.** The preflight of an advance first connects again to a majority of each site's control nodes.

**Test.** `VoterMoveFaultTest.noSealFollowsAControlQuorumThatWasLostJustBeforeTheCommand`.

**Cost.** One handshake over the link before the seal, outside the pause. A failure after that handshake is a failure during the cutover, which the source still decides.

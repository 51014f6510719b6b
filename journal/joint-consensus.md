# One failure per site stopped the control log during the voters' move

**Found by:** an independent test of the control log.

**How it showed:** With one control node of site a down, the failure of the first node of site b that became a voter left no leader, and so no command that could remove either.

**Cause:** The voters changed one at a time. Every such path between two disjoint sets of three has a configuration of two or four voters that one failure per site stops, so no order of changes helps.

**Fix:** A swap is now three entries and one that clears them. The first announces the new voters, so that restart recovery polls them, and proves that they are alive. The second is joint: commits, reads and elections need a majority of each set.
Leadership then passes, and the third drops the old voters but still names them, since one of them may hold the longest log. A leader that has no reason to hand over keeps its own set, so the same steps reverse a move.

**Tests:** `VoterMoveFaultTest.oneFailurePerSiteAtAnyMomentOfTheMoveBlocksNoCommand`, `RaftSimulationTest.staysSafeAndConvergesWhileAllVotersAreSwapped`.

**Cost:** log segments, archive files and checkpoint metadata have format 3. A snapshot that was half received in the old format would have restarted its import but kept its cursor, because
the state machine compares the metadata's bytes. `SnapshotReceiver` now passes the stored bytes back.

**Remains:** the joint configuration needs both sites. No protocol can move a quorum between disjoint sets without a moment at which one site cannot tell whether the other has taken over. If a site is lost then, the operator can [recover the log](control-log-recovery.md).

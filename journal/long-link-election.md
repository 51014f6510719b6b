# No election succeeded over a link of 280 ms

**Found by:** an independent test of the control log.

**How it showed:** After a cutover the voters stayed at both sites, with no leader. At 300 ms they never left the old site.

**Cause:** A ballot lasted 130-260 ms, and a follower counted as healthy only if it confirmed a commit within 260 ms, whatever the link's round trip.

**Fix:** Each node keeps the lowest of the last eight round trips to each peer. It is added to a ballot's timeout during a swap, and to the health check and the leadership transfer of a learner or of any follower during a swap. The voters of a settled group get no allowance, so a slow machine still counts as failed.

**Tests:** `VoterMoveFaultTest.votersFollowThePrimaryOverALinkSlowerThanTheElectionTimeout`, at 280, 320 and 600 ms.

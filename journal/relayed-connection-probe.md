# Broken links kept the control-quorum gate closed

**Found by:** a survey of simulated seeds ([large-cluster.md](large-cluster.md)).

**How it showed:** With no direct link from the control leader to two control nodes of a site, the cutover never started, although their messages were relayed.

**Cause:** The probe for a new connection used only the direct link.

**Fix:** The relay opens the probe connection instead. Counting a relayed node without a probe would have passed an expired certificate.

**Tests:** `BrokenLinkScheduleTest.controlQuorumIsProbedThroughARelay`.

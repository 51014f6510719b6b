# The `control-quorum` gate blamed valid certificates

**Found by** an independent test of the control log's recovery.

**Cause.** The gate took any node without a recent connection for one that refuses connections. But the leader sends no probes while a handover is pending, and a node that has just returned has missed the last ones.

**Fix.** It names the certificate and firewall only after four unanswered probes to a node that follows the control log. Otherwise it says that a probe is pending.

**Tests.** `DecisionSiteTest.noCertificateIsBlamedWhileAPendingHandoverSuspendsTheProbes` and `returningNodesAreNotBlamedForTheProbesThatTheyMissed`.

# A restored control log held an outdated membership

**Found by** an independent test of the fixes for restored control nodes.

**Symptom.** All control nodes were restored from before a store node's replacement. Status showed the old nodes and no problem, and a drain did not end.

**Cause.** Store nodes ignore a shard map that is older than theirs. The `control-log` gate compares only epochs, and a membership change creates none.

**Fix.** A control leader that sees a higher map version at a primary shard's leader stops placing replicas, fetches that map, and commits it as its next membership. Nodes that the map lacks are drained.
A higher version anywhere else, in a map with a node that this log has removed, or in one that is several moves from a shard's voters, is of an abandoned history. The control log then commits its own membership under a still higher version.

**Failed attempt.** The first version adopted the highest map of any node, and removed the nodes that it lacked. An independent test restored the primary site, replaced two of its machines, and started the standby.
The standby's map undid both replacements irreversibly.

**Rejected.** Closing the gate: balancing leaders also raises the version, so nearly every restore would have been a dead end.

**Tests.** `RestoredControlLogScheduleTest.restoredControlLogAdoptsALaterMembership` and `standbyWithAHigherMapVersionTakesTheMembershipOfARestoredPrimary`, `RestoredDisksTest`.

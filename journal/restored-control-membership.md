# A restored control log held an outdated membership

**Found by** an independent test of the fixes for restored control nodes.

**Symptom.** All control nodes were restored from before a store node's replacement. Status showed the old nodes and no problem, and a drain did not end.

**Cause.** Store nodes ignore a shard map that is older than theirs. The `control-log` gate compares only epochs, and a membership change creates none.

**Fix.** A control leader that sees a later map version in a heartbeat stops placing replicas, fetches that map, and commits it as its next membership. Nodes that the map lacks are removed again in the ordinary way.
A drain is a command, so the restore discards it like any other.

**Rejected.** Closing the gate: balancing leaders also raises the version, so nearly every restore would have been a dead end.

**Tests.** `RestoredControlLogScheduleTest.restoredControlLogAdoptsALaterMembership`, `RestoredDisksTest`.

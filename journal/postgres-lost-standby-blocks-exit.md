# A lost standby blocked contract and detach

**Found by** an independent test of the PostgreSQL move.

**Symptom.** With the old server stopped, contract waited on `dependents` and detach on `purge`, without end.

**Cause.** One step read the blockers of both contract and the cutover, so it needed both sites. The driver never reported a database as lost.

**Fix.** `CutoverMonitor` has the cutover's list. A database is lost after `dead_node_timeout_ms` without an answer.

**Test.** `MoveFailoverIT.lostStandbyBlocksNeitherContractNorDetach`.

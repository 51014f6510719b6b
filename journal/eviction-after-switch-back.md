# A switch back evicted absent sessions, and stopped the shard's nodes

**Found by** an independent run of the audit, after the fixes to the sessions' memory.

**How it showed.** Two store nodes exited just after a handover, while they applied a committed eviction.

**Cause.** [The eviction by share](session-memory.md) keeps its candidates for a grace period, and kept them while its site was the standby. The other site evicted the same sessions meanwhile.

**Fix.** The leader selects them again in each epoch. A table also ignores the eviction of an absent session, so that no such entry can stop a group.

**Test.** `RequestGateTest.sessionsThatTheOtherSiteEvictedAreNotEvictedAgain`.

**Cost.** Each epoch restarts the grace period.

# No gate noticed a router of 0.4.0

**Found by** an independent test of the upgrade.

**Symptom.** A router that kept running through the upgrade followed no cutover, so its clients stayed at the closed site.

**Cause.** It cannot read the new format of schema `twoshape`, and does not register its PgBouncer.

**Fix.** Routers now name their sessions `twoshape route`. The creation or upgrade of the schema registers each session with the former name as `outdated-router-ADDRESS-PID`, which never reports, and so holds the gate `route`.
A PgBouncer that registers from that address for the first time replaces one such entry. `twoshape route --deregister` removes it too.

**Rejected, from the code of 0.4.0.** A gate that samples `pg_stat_activity`: after the upgrade, that router has a session for only a few milliseconds in each 250 ms.

**Test.** `RouterAcknowledgementIT.routerOfAnEarlierReleaseHoldsTheGateUntilItIsReplaced`, with a session of that name in place of the old program. A run with the real 0.4.0 held the gate too, and its restart opened it.

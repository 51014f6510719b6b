# A target that stalls after the decision breaks the 2 s bound

**Found by** the [independent audit](independent-audit.md), on busy hosts.

**Why it stays.** A write needs a majority of its shard at the primary site. If those nodes get no CPU for 2 s, it takes 2 s, with or without a cutover.
The source cannot take over: the target may have acknowledged writes before it stalled, and only the target can send them or confirm a seal.

Overload that begins earlier is handled: `saturation` and `mirror` hold the seal back, and the drain timeout aborts it. Neither can see a stall that begins after the decision.

**Test.** `AvailabilityLimitsScheduleTest.stallOfTheTargetAtTheDecisionKeepsTheBound` is expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove). In place of an expected failure, `stallOfTheTargetAtTheDecisionOnlyDelaysAWrite` checks that the write completes after the stall.

# A link cut at the decision leaves no writable site

**Found by** the design of the [cutover](decision-at-target.md).

**Why it stays.** Some message over the link is the first that lets the target open. If the link fails just as it is sent, the source sees the same whether it arrived or not. Had it arrived, reopening would give two writable sites.
So the source stays closed, also in the run in which it was lost and the target is closed too. An acknowledgement only moves the problem to the next message. A lease would let the target write for a while and the source reopen without those writes.

**Ways out.** Writes resume when the link heals. If a target that decides is gone for good, the operator can [recover the control log](control-log-recovery.md).

**Test.** `AvailabilityLimitsScheduleTest.linkCutAtTheDecisionLeavesAWritableSite` is expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove). In place of an expected failure, `linkCutAtTheDecisionOnlyDelaysAWrite` checks that the write completes after the repair.

**The window.** In the simulator, with a 30 ms link and idle shards, it is 18 ms when the target decides (16-32 ms after the seal commits), and 16-18 ms when the source does (34-50 ms).

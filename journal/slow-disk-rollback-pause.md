# A rollback could not leave disks that need over 1.5 s for a commit

**Found by** a review of the [first fix](rollback-from-slow-disks.md), and independent tests of the control log.

**How it showed.** With fsyncs of 2 s, every seal was aborted. With 900 ms, four of five were, and a write took 4.5 s.

**Cause.** The drain timeout included the source's own commit of the seal. An abort follows the seal in each shard's log, so it cannot shorten that wait, and adds another commit.

**Failed attempts.** Doubling the timeout allowed a pause of 16 s whatever the cause. A fixed 1.5 s left slower sites without an exit.

**Fix.** For a rollback, or with `--allow-saturated`, `DrainTimeouts` does not count the time until the first source shard has committed the seal, nor as long again for the others, since a commit waits for at most two fsyncs.
This needs current reports from the source, and ends after 15 s. It does not apply to PostgreSQL, whose seal can be abandoned at any time.
If only some shards are slow, waiting would pause the healthy ones. The attempt is then aborted after 1.5 s and names `--allow-saturated`, which waits for every shard.

A first version took a cut link for slow disks when the target decided. `CutoverScheduleTest` caught it, and the source must now have reported within 400 ms. It also ended the 1.5 s early when the clients' reports of an overload expired, which a rereading found.

| Real processes, one run each | Before | After |
| --- | --- | --- |
| 900 ms fsyncs: aborted seals; slowest write | 4; 4.5 s | 0; 1.9 s |
| 2 s fsyncs | Every seal for 60 s; 7.7 s | 0; 4.1 s |

**Tests.** `SlowDiskScheduleTest` and `RollbackExitTest`. The first also found that [the voters could not follow](election-on-slow-disks.md).

**What remains.** The pause is one commit at the source plus one of the control log: at most three fsyncs, or two if the control nodes' disks are sound. Those runs recorded 2.4 and 5.8 s from the seal until every shard was open.
The target may open only with every earlier write, behind a fence that survives a crash, and after a durable decision, so none of these commits can be omitted. `SlowDiskScheduleTest.slowStoreAndControlNodesKeepTheBound` is expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

# A seal and a loss fence last while the control log has no majority

**Found by** the designs of the cutover and the [lossless gate](lossless-gate.md).

**Why they stay.** Both are a shard's vote in an atomic commit. Once it has voted, the silent majority may have committed the handover or contract, and other shards may have acted on it. The shard sees the same if nothing was committed.

- Ending the seal would then open both sites.
- Ending the fence would acknowledge a lossy write, whose old value contract deletes without `--accept-loss`. The shard cannot refuse that contract later, since it is irreversible and other shards have retired the old shape.
  A fence that expires needs the commit to meet a deadline, which no clock or disk guarantees. A second round of votes has the same window.

The control log's replication is what makes this take two failures. The fence is set only once contract's other gates are open or a loss is about to be refused, and it delays no other write.

**Tests.** `AvailabilityLimitsScheduleTest.sealEndsWithoutAControlMajority` and `ProblemRowsTest.lossyWriteIsAnsweredIfTheControlLogStopsBehindTheFence` are expected to fail.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove). In place of an expected failure, `lossOfTheControlMajorityDuringASealOnlyDelaysAWrite` and `fenceDefersALossyWriteWhileTheControlLogIsStopped` check that the write waits.

# Schedules for the unexplained pauses

The logs of these runs on real machines were not kept. A schedule below gives the same symptom in the simulator, which does not prove that it was the cause.
Simulated tasks take no CPU time, and there is no TCP. `PauseCausesScheduleTest` has each schedule that failed. The [replication connection](replication-connection-fault.md) and the [compilation](missed-plan-stalls-node.md) have since been fixed.

| Symptom | Schedule | Result |
| --- | --- | --- |
| [One shard did not stream](scale.md) after a cutover | Its two leaders lose their link | Relayed; the rollback completes |
| | Only their replication connection drops its frames | **Fails:** no relay is chosen, since pings use the interactive connection. `replication-lag` stays closed |
| [Recovery lags the heal](partition-recovery.md) | Five cuts of 1.7 to 4.3 s at the decision | The slowest write exceeds the cut by at most 218 ms |
| | The client's direct route stays cut | **Fails:** by 980 and 1,163 ms, which fits the client's deliberate wait of 1 s before it adopts a relay |
| [2,828 ms](fault-test-findings.md) among partitions and power losses; [565 ms](cutover-measurements.md) with a frozen leader | At 0, 20, 40 and 60 ms after the seal: the target's leader freezes; or the source, target and control leaders lose power; or two are isolated for 400 ms, and the third then loses power | At most 499 ms |
| | A target follower restarts, and its leader is isolated for 2.5 s | 495 ms at 0 and 20 ms. **Fails** at 40 and 60 ms, with 2,804 and 2,781 ms: a [restarted replica cannot vote](restart-recovery.md) until the partition ends |
| A site is down 14-23 s after a power loss of 2 s | The same | 2,333 ms, so the protocol adds 333 ms. Boot and process start are not simulated |
| [Writes of 2.8 s](scale.md) after a node is added | A restarted node, which leads again after 1.1 s, stalls 20 times for 100, 200 or 400 ms | 282, 590 and 315 ms. A cold JVM's backlog is not simulated |
| [A plan compiles on the event loop](plan-compilation.md) | A node misses expand, and returns with its background pool held | **Fails:** it applies expand without a compilation in that pool |

A dry run of `migrate start` now inspects its plan in the background pool (`ControlNode.inspectPlan`).
No schedule was tried for the 2,094 ms on six overloaded cores, or for the backlog of 77,500 requests/s after a heal: both need CPU time.

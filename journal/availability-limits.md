# Limits on availability that remain

None of these loses data or gives a wrong answer. `AvailabilityLimitsScheduleTest` and `StatusScheduleTest` force each one that can be forced, as an expected failure.

| Limit | Why it remains |
| --- | --- |
| A link cut or a stall of the target at the decision, or the loss of the control majority during a seal, pauses writes for over 2 s | The source cannot tell a lost decision from one that was never made. Reopening on a timer would allow two writable sites. |
| One dead and one restarted replica stop a primary shard or the control log | The restarted disk may be an old copy ([restart-recovery.md](restart-recovery.md)). A standby can now be [recreated](standby-machine-replacement.md). |
| A site that is lost for good while it holds a needed control majority leaves no control log | By default that is now only the [joint configuration](joint-consensus.md). A forced recovery needs the operator to vouch that the other site is gone. It was not built. |
| A node that restarts faster than a shard verifies keeps `verification` closed | Each start may be on another disk. Excluding that replica from the cutover would fix it, and was not attempted. |
| Status reports a queued link as broken, an erasure with nothing to erase, or too few requests after a crash | Not attempted. |

## The unexplained pauses

[Some schedules](unexplained-pauses.md) give the same symptoms.

`LargeClusterScheduleTest` ran once at 198 shards and 600 nodes, with the source deciding, and without its final scan and history check. Simulated tasks take no CPU time, so this says nothing about overload.

| Case | Slowest write |
| --- | --- |
| Eight successive cutovers; the first took 4.9 s and each other 2.3 s, so no stream stalled | 71 ms |
| Four machines lack a fifth of their links throughout | 393 ms |
| They lose those links at the seal | 504 ms |

The faults were not repeated on many real nodes, since other work overloaded the only machine.

## Raft seeds that end with another leader

In 2,500 seeds of `RaftSimulationTest`, 11 did not converge within 30 s, against 7 in release 0.2.0. Given more time, each converged 0.1 to 1.9 s later.
A node that was slow [gets no group back for 30 s](half-broken-machines.md), while the test requires the preferred leader 33 s after the heal. That leaves 3 s for the node's average to decay, and for the transfer.
In an experiment with a hold of 20 s, all 2,500 passed. The hold is documented, so neither it nor the test was changed. The default seeds are not among the 11.

# A slow node got no group back for longer than 30 s

**Found by** 2,500 seeds of `RaftSimulationTest`, of which 11 missed the limit for convergence by 0.1 to 1.9 s.

**Cause.** The [hold of 30 s](half-broken-machines.md) began once the average of the delays had decayed, which is seconds after the last delay.

**Fix.** It counts from the last delay. All 2,500 seeds pass with the test unchanged.

**Test.** Seed 358 of `staysSafeAndConvergesAfterRandomFaults`.

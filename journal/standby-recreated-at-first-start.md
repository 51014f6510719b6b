# A new cluster recreated its healthy standbys

**Found by** the [runs at scale](scale.md): two of six new clusters logged that standbys had lost their data.

**Cause.** While a new cluster waits over a second for its last node, the empty standby groups report themselves as lost every 200 ms. The primary site gets its bootstrap permits first, and can elect a leader
before the last such report arrives. That leader recreated the standby 500 ms later, although the reports had stopped. In the simulator, with one node 2 to 3 s late, 10 of 50 starts did so.

**Fix.** The leader recreates a standby only if the latest report is under 300 ms old. None of the 50 starts then did.

**Test.** `BootstrapScheduleTest`.

**Second cause.** If the standby's permits themselves were late, its groups were empty for that long, and were recreated with the same warning.
No primary now elects a leader before [every founder has its first entries](power-loss-before-first-fsync.md). The test is `longPermitDelayRecreatesNoStandby`.

# A new cluster recreated its healthy standbys

**Found by** the [runs at scale](scale.md): two of six new clusters logged that standbys had lost their data.

**Cause.** While a new cluster waits over a second for its last node, the empty standby groups report themselves as lost every 200 ms. The primary site gets its bootstrap permits first, and can elect a leader
before the last such report arrives. That leader recreated the standby 500 ms later, although the reports had stopped. In the simulator, with one node 2 to 3 s late, 10 of 50 starts did so.

**Fix.** The leader recreates a standby only if the latest report is under 300 ms old. None of the 50 starts then did.

**Test.** `BootstrapScheduleTest`.

**Still open.** If the standby's permits themselves are late (3 s in the test, an expected failure), its groups are empty for that long, and are recreated with the same warning. Nothing is lost.

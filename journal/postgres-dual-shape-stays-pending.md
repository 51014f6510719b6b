# Dual-shape stayed pending after a scan had restarted

**Found by** an intermittent failure of `ConversionIT` on a busy machine.

**How it showed.** The gates opened and the epoch committed, but the database kept refusing it: "some rows are not converted".

**Cause.** If the scan restarts between the gate and the installation, the database stays in expand. The workers waited for it to reach dual-shape.
Why the scan restarted in that run is inferred from the code: a poll that raced another table's contract saw no trigger, and the next migration inherited that flag.

**Fix.** The workers continue at the previous epoch, as they do for a pending contract (`PendingEpoch`). The flag names its attempt.

**Test.** `ConversionIT.scanThatRestartsAfterTheGateDoesNotKeepDualShapePending` forces the hang. No test forces the flag's race.

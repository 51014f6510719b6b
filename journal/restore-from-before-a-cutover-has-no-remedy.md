# The runbook had no remedy for store nodes restored from before a cutover

**Found by** an independent test of the operator's tools.

**Symptom.** No shard served, although the runbook said that nothing had to be done. Status asked only for the newest disks.

**Cause.** The refusal is intended, since those shards lack the handover. The runbook's row omitted it.

**Fix.** The runbook and the status also name the restore of every node from that backup. No behavior changed, so there is no new test.

# A replica of an abandoned log gave clients its epoch

**Found by** an independent test of the operator's tools.

**Symptom.** The whole cluster was restored from before a cutover, and one node returned on its later disk. A healthy node's HTTP gateway then sent writes to the standby until it was restarted.

**Cause.** Every reply named its replica's epoch, and a client keeps the highest that it has seen.

**Fix.** A replica that is recovering or abandoned names the epoch that its node has been told of.

**Test.** `OldDiskScheduleTest.replicaFromAnAbandonedLogGivesNoClientItsEpoch`.

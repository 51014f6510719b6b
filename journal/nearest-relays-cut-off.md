# A node was unreachable although most relays worked

**Found by:** `LargeClusterScheduleTest.machinesLoseAFifthOfTheirLinksAtTheSeal`, when a change to the site copy shifted its random stream and it cut other links.

**Symptom:** the cutover aborted, and the shards reopened. The command then waited for ever with "11 of 12 shards have epoch 7".

**Cause:** the search for a relay tried two neighbors of each end. The direct link between shard 0's leader and the control leader was cut, and so was one leg of each of those four paths.
The other 15 store nodes of the site were never tried.

**Fix:** once six pings have had no answer by any path, the search covers four neighbors of each end. A working cluster opens no more connections.

**Test:** `LargeClusterScheduleTest.leaderReportsThroughAFurtherNodeIfEveryNearestRelayIsCutOff`. The first test passes unchanged, with a slowest write of 384 ms.

**Cost:** a dead peer causes up to four more connections. The search is still bounded, so cutting all eight paths has the old effect.

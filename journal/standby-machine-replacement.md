# Most of a standby's machines could not be replaced

**Found by:** an independent test of the control log.

**How it showed:** With two of three standby machines lost, `node remove` waited without end, and the added nodes got no replica.

**Cause:** A replica moved only if its shard had a leader, and the primary recreated only a group whose old voters answered with empty logs.

**Fix:** At the standby, the removal of a silent node reassigns every silent replica of its leaderless shards. A recovering replica that has had no leader for 5 s, hears all voters of the new placement, and still waits for a replaced voter, asks the primary to recreate the group ([standby-recreation.md](standby-recreation.md)). That also ends the wait of a standby with one dead and one restarted replica. Only a writable primary answers, so a primary shard still waits for its disks.

**Tests:** `StandbyReplacementScheduleTest`, and `StandbyLoss` in a tenth of the random seeds.

**Cost:** a site copy of those shards. Nothing happens without the operator, since silence may be a cut link.

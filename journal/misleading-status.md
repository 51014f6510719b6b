# The dashboard showed "Live" and "Rows 0" during an outage

**Found by:** a review of the operator's tools.

**How it showed:** The header said "Live" during a seal. With the store nodes down, the row count and the progress of backfill were 0, and `migrate status` said that the log covered over a week. The backfill of an amendment after the read flip was "not started" while it ran.

**Cause:** The header described only the page's connection, and the sums left out every shard without a recent report.

**Fix:** The header names a seal, shards without a leader, or a pending epoch, and the row count is "unknown" while shards are down. Status keeps the last counts of such a shard.

**Tests:** `StatusScheduleTest`, `MonitoringIT.dashboardFollowsAMigrationInChromium`.

**Remains:** a control leader that is elected during the outage has no earlier counts, so the JSON status then omits those shards.

# A promotion misjudged a site that had been restored

**Found by** an independent tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The row store's `export --lost-site` omitted the writes of a restored primary | It compared versions, which that primary had used twice | A row is shared only if both sites have its version on the same timeline |
| PostgreSQL's export omitted them too | It compared transaction ids, which a restore also uses twice | Each heartbeat carries the sender's confirmed timeline. If the lost database has another by now, the export prints every row, and says why |
| The row store's preview named a position above the lost writes | Only the primary knew of the divergence | It sends its timelines to the standby, which logs the last shared position. The record holds until the standby's next change |
| A promoted site that was restored from before its promotion could not be promoted again | Its control nodes deleted their logs on hearing of that promotion, and the planner required one | Empty logs are accepted if the shards have heard of a later promotion of their own site |

**Replaced.** The first PostgreSQL fix used the timeline of the sites' last comparison. That is renewed only where a cutover is possible, so one plain restart during backfill made the export print every row.

**Cost.** If a PostgreSQL primary is lost between a restart and the next heartbeat that reaches the standby, the export has every row.

**Limit.** A restored row store primary that never reaches its standby, as after `confirm-primary`, leaves no evidence at the survivor. The preview says so. The export compares both sites, so it finds those rows.

**Tests.** `RestoredPromotionScheduleTest`, `TimelinesTest`, and `SitePromotionIT.exportOfARestartedSiteTrustsNoTransactionId` and `restartThatAHeartbeatHasFollowedAddsNoRowToTheExport`.

# A promotion misjudged a site that had been restored

**Found by** an independent tester of the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The row store's `export --lost-site` omitted the writes of a restored primary | It compared versions, which that primary had used twice | A row is shared only if both sites have its version on the same timeline |
| PostgreSQL's export omitted them too | It compared transaction ids, which a restore also uses twice | It prints every row of a database that has accepted writes after a restart since the last comparison |
| A promoted site that was restored from before its promotion could not be promoted again | Its control nodes deleted their logs on hearing of that promotion, and the planner required one | Empty logs are accepted if the shards have heard of a later promotion of their own site |

**Cost.** After an ordinary restart of the PostgreSQL primary, the export has every row until the sites have been compared again.

**Still open.** The row store's preview names the survivor's position, although a restored primary's lost writes have lower versions.
Only the primary knows of the divergence, so the fix needs a new stream message and a new entry in the standby's log. That was not built.

**Tests.** `RestoredPromotionScheduleTest`, and `SitePromotionIT.exportOfARestartedSiteTrustsNoTransactionId`.

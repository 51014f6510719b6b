# A node that had been paused refused snapshots for 5 s

**Found by:** `RebuildScheduleTest.transferOfTenMinutesSurvivesFaultsAtBothEnds`, when an unrelated change altered its schedule.

**How it showed:** The shard was sent 1.31 times, against a limit of 1.3. Other seeds gave 1.13 to 1.32 before that change too.

**Cause:** The leader had given up its transfer to the paused node, whose own timeout began only when it resumed. Until then it refused 18 offers, each with a whole header.

**Fix:** An offer at a later index replaces the running transfer. A delayed copy of an earlier offer still does not.

**Tests:** That test, and `receiverThatWasPausedAcceptsTheNextOfferAtOnce`.

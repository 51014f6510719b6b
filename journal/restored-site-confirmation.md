# A restored site was confirmed as the primary

A site that restarts during a move serves only once the other site has answered. Three restores got past that.

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| A new test of the known issue | A row store site was restored from before a cutover, with its control nodes. When the link returned, it served until it heard of the cutover | The new primary's answer said only that it was not prepared for a promotion | The answer carries the sender's epoch, and counts once the node has that epoch. An unconfirmed leader begins no timeline |
| An independent tester | Control nodes from before the move made a lost row store site serve outdated rows | An epoch without a standby confirmed the node for good | That covers only a move whose first epoch the node then gets from its control leader |
| An independent tester | A PostgreSQL site from a backup of the copy phase accepted writes beside the primary | The guard exempted a primary without a subscription. That holds for the live server, not for its backup | It applies throughout the move, because a database with an abandoned copy has the fence too |
| A review of that fix | Two more answers of the other PostgreSQL database counted as a standby's | It had a later seal but had not opened yet, or it had dropped schema `twoshape` after the move | Neither counts (`PromotionGuardIT`) |

**Wrong guess.** The first test healed the link at one instant, and passed without the fix. Four of five other instants failed.

**Cost.** From the start of a PostgreSQL move, a primary that restarts together with its control leader needs the standby's answer, or `cluster confirm-primary`.

**Still open.** A whole site from a backup that precedes the move has the same disks, and hears the same silence, as a site without a standby after a power loss.
Only the operator's word at every such start could tell them apart, which [is now required](silence-confirmed-old-disks.md).

**Tests.** `OldDiskScheduleTest.isolatedSiteRestoredWithItsFormerControlVotersServesNothing`, `RestoredPromotionScheduleTest.controlLogFromBeforeTheMoveConfirmsNoShardThatHasAStandby` and `SitePromotionIT.siteThatIsRestoredFromDuringItsCopyWaitsForTheOtherSite`.
The first was an expected failure that looked at the announced epoch, which an isolated site does get. It now looks at the confirmation that requests need.

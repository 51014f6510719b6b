# A promotion's preview promised commits that were lost

**Found by** an independent tester's checker, in a run that lost a site at a random time.

**Symptom.** Site b was lost 0.35 s after a handover. `LAST COMMIT` was 4.5 s after the loss, and 4 to 7 acknowledged inserts from before it were gone.

**Cause.** The survivor's last epoch was the seal, which names the survivor as the primary. So the preview read the survivor's own heartbeat, which the leader kept writing.

**Fix.** The preview always reads the other site's heartbeat. The stream delivers it after every earlier commit of that site, whichever role the site had.

**Test.** `SitePromotionIT.formerSourceThatMissesTheHandoverPromisesNoCommitOfTheNewPrimary`.

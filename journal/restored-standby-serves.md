# A restored standby served beside the primary

**Found by** an independent test of the control log.

**Symptom.** After a cutover, the old site's store nodes were restored from a backup made before the migration, with the other site and the control
nodes unreachable. They answered stale reads, and acknowledged a write that was lost when the link returned.

**Cause.** `ControlLink` confirmed the stored epoch by itself if that epoch had no standby. The disks' age is unknown, so that proves nothing.
Reading the code showed two more ways to a false confirmation. A restarted follower of the other site took the restored site's old epoch and returned it.
And a control node of the other site counted without leading, although it may know only its checkpoint.

**Fix.** The first epoch comes from a control leader, a shard leader of the other site, or a confirmed node of the own site. A site that never had a copy
answers that it has no epoch, which confirms the stored one.

**Rejected.** Confirming an epoch that follows a detach: a later migration can move back, and a backup from between the two is as wrong.

Release 0.2.0 served alone if it had no standby, and that cannot return: such a site has the same disks and hears the same silence as a backup from before a cutover.
A majority of the control voters without a leader is no proof either, since one may be on the same backup and another may have missed the cutover.

**Cost.** A primary without a standby that restarts as a whole needs a control quorum or the other site. If both are lost, `node trust-disk` lets it serve.

**Remains.** A backup that includes a majority of the control voters of its time elects a control leader of its own, unless [another node objects](former-voters-resume.md).

**Tests.** `RestoredSiteScheduleTest`. `SiteLossScheduleTest` required the unsafe confirmation; it now requires the refusal, and then service on trusted disks.

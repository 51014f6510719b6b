# A sole voter on an old disk asked nobody

**Found by** the project's own review of restart recovery.

**Symptom.** With one replica per shard, a node on an old disk served outdated rows and took writes, so that its newest disk could no longer be put back without a loss.
A site's only control node on an old disk made its learner delete the last current copy of the control log.

**Cause.** Recovery waits for the other voters. There were none, and only `node trust-disk` [asked outside the group](trusted-old-disk.md).

**Fix.** A sole voter passes the same checks as a trusted disk. A shard stays stopped while the standby or the control leader knows a later position, and the control log while a learner has committed a later entry.
Only a standby replica's last answer counts, so emptying the standby, which the restore of a site needs anyway, lets the site resume.

Larger groups are unchanged. All their disks are old only after a deliberate restore, which [serves, and reports the divergence](restored-primary-diverges.md).

**Not covered.** Evidence on nodes that are down, or from the last half second before a learner restarted. A sole voter's learner checkpoints at that interval, because a restart forgets the commit index. The `control-log` gate and the diverged standby still apply then.

**Tests.** `SoleVoterScheduleTest`.

**Cost.** A shard with one replica resumes up to 2 s later while its standby or the control leader is down.

# Silence confirmed old disks

**Found by** an independent review of the known limits. Each case was then shown in the simulator.

## Replaced replicas

**Symptom.** Two replaced replicas of a shard returned on old disks beside the third, which had been cut off. They elected a second leader.

**Cause.** Any epoch confirmed the shard map, also that of the stale third replica. With a later map, 2 s of the successors' silence ended their [veto](former-voters-resume.md).

**Fix.** At the primary, a poll admits a replica only after a control leader has named a map that the node has, or on the operator's word.
If that map replaces several voters, every successor must answer. A replica with a matching boot record has forgotten nothing, and needs neither.
Any majority of the former voters contains one that took part in the change and has restarted since, so evidence from after its own start suffices.

**Failed attempt.** The first fix also accepted a shard leader of the other site, to keep a rebooted site serving without its control nodes.
A standby that had been cut off during the replacements then confirmed them (`replacedReplicasOnOldDisksTrustNoStandbyThatMissedTheChange`).

An independent tester of that fix showed the same on real processes, and two more faults. A refused `export --lost-site` counted as the operator's word, because it reads the shards through the route of `confirm-primary`.
Such a read now permits elections only on nodes without an epoch. And two rebooted sites with outdated checkpoints each took themselves for the primary, and waited for the other.
Both now wait for a control leader, and `confirm-primary` needs neither that nor the other site.

**Cost.** After a reboot of a shard's majority, it needs a control leader or `cluster confirm-primary`.
`primaryThatNeverHadAStandbyServesOnceItHearsTheOtherSite` and `restartedPrimaryWithoutControlServesOnceItHearsTheStandby` now restart processes, and new tests follow the remedy after a reboot.

A standby is exempt, and so is a shard whose checkpoint lacks a known promotion, which could otherwise not be promoted again. The tester showed that these exemptions also covered a primary whose checkpoint preceded its cutover. So a node that a poll has admitted now also serves nothing until its map is confirmed (`primaryThatRebootsJustAfterACutoverServesOnlyWithAControlLeader`).
That test failed at first, because the new leader admitted the third replica at a barrier. Such a leader now admits nobody.
The control log's own former voters have [nobody to ask](membership-changes.md#what-no-protocol-can-do).

## A site from before its move

**Symptom.** An isolated site that was restored with its control nodes served as the primary, since its epoch had [no standby](restored-site-confirmation.md).

**Fix.** It has the same disks, and hears the same silence, as a site after a power loss. So both wait for a shard leader of the other site, or for `cluster confirm-primary`.
A confirmed peer, a detach, a promotion, a new disk and `node trust-disk` count too. The boot record keeps the confirmation, so restarts of processes need none.
A matching record alone would not do: the restored site would have one after its second start.

**Cost.** A site cannot be removed from a cluster. So once the former site is switched off, each reboot of all store nodes needs that command, and so does the upgrade.
Exempting a site that became the primary by a move was rejected, because a backup from before the next move looks the same.

**Tests.** `OldDiskScheduleTest.isolatedSiteRestoredFromBeforeItsMoveServesNothing`, which was an expected failure, and `siteWithoutAStandbyNeedsTheOperatorOnlyAfterAllItsStoreNodesRebooted`.
The test of an abandoned primary disk had relied on a checkpoint's timing, and now requests that checkpoint.

## A site's only control node

**Symptom.** On an old disk, with every other node down, it committed a rollback under an epoch number that the shards already had. The only remedy was to restore every node.

**Cause.** A new leader regards its epoch as pending, and a rollback may supersede a pending epoch without any answer.

**Fix.** That needs one report of a primary shard without a conflict. Every primary shard has each finished step, so one suffices, and a stopped shard still blocks no rollback.

**No fix exists** for the commands themselves. A sole voter acknowledges a command once its own disk has it, so a restore can destroy the only copy, and looks like a reboot.
Waiting for the learner proves nothing, since no commit waits for it. Three control nodes avoid the loss.

**Tests.** `SoleVoterScheduleTest.controlVoterOnAnOldDiskCommitsNoEpochWhileTheShardsAreSilent`. `controlVoterOnAnOldDiskKeepsACommandWhileItsLearnerIsDown` is the expected failure.

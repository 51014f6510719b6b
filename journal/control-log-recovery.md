# A site that was lost with control votes ended every command

**Found by** the project's own list of limits.

**How it showed.** The old site was lost during the voters' joint configuration, or the target while it decided a cutover. No control leader was elected again, and a sealed source stayed sealed with all its data.

**Cause.** The survivors cannot tell a lost site from a cut link, behind which the other site may have decided. So no election may succeed by itself, and nothing let the operator say which it was.

**Fix.** `cluster recover-control --lost-site SITE` makes the longest surviving log the only voter of a new [incarnation](standby-recreation.md). Every other control replica that hears of it deletes itself and is filled again, and the usual changes of membership restore the voters.
It refuses while a node of the lost site or a leader answers, without a majority of the surviving site's logs, and if the log's last entry or any shard names the lost site as primary.

Three details are needed:

- The forced entry is durable before any message has its term. Otherwise a crash could lose the one log that is kept.
- The check reads the uncommitted end of the log. A restarted node has applied only its checkpoint, and a learner can hold a handover without knowing that it committed.
- The shards can have epochs that the surviving control nodes missed. The forced entry [adopts them](recovery-accepted-missing-epochs.md).

**Rejected.** A forced configuration in the next term: former voters that return elect a leader in a higher one. A timer: it opens two sites after a long cut.

**Tests.** `ControlRecoveryScheduleTest`, `NodeFailureIT.controlLogIsRecoveredAfterTheLossOfAStandbyThatHoldsTheVoters`. They replace two expected failures that required an election without an operator.

**Cost.** The operator vouches that the site is gone. If it had opened, its writes are lost with it. Until a second replica has been filled, the log is on one disk.

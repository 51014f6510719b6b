# Promoting the surviving site

**Status:** built for the row store. PostgreSQL refuses the command.

**Problem.** If the primary site was lost, nothing reopened the other one, although it had a verified copy. A rollback needs both sites, and `cluster recover-control` refuses a lost primary.
The same held for a source that was sealed when its [decider](delegated-decision.md) was lost. The new site is the untried one, so this was the likeliest permanent outage of a rollout.

The survivors cannot tell a lost site from a cut link, so a promotion is never automatic. The design question is what still holds when the operator is wrong, or when the lost site returns.

## The design

1. Every surviving shard logs a *preparation*, and stops answering the other site. Only then does the operator confirm that the lost site is stopped.
2. The promotion continues from the newest epoch of a surviving *shard*. The longest surviving control log commits it as a sole voter, as in a [recovery](control-log-recovery.md).
3. A promotion's id is `2 * counter + site`. It selects a range of epoch numbers, positions, work ids, map versions and control terms.
4. An epoch carries its set of promotions. A shard that knows of a promotion which its epoch lacks does nothing, until the promotion for which it is prepared arrives.
5. A restarted node serves only after an unprepared shard of the other site, or a confirmed peer, has answered its nonce.
6. The promotion closes the existing client sessions.

Rule 4 is the only fence. It covers the lost site, a surviving shard that has missed the promotion, and both sides of a conflict. No code ever overwrites a fenced shard, so there is no rule for which side yields.

## What the model shows

`testing/models/promotion.py` has 2 sites of 2 shards, and five scenarios of 1,124 to 55,579 states. None has a violation. Each of these defects breaks one:

| Defect | What happens |
| --- | --- |
| Versions or epochs lack the id, or the id lacks the site | One number gets two meanings |
| The operator confirms before the preparation | The lost site restarts, gets its answer, and serves |
| No check after a restart | The lost site serves with its own control majority |
| The epoch comes from the control log | A learner is behind a contract, so a purged shape is served |
| Shards of different copies | A shard lacks writes from before the current move |
| The higher id wins a conflict | A site serves although it has heard of a promotion that it lacks |
| Sessions stay open | A request applies at both sites, with two answers |
| The lost site rejoins through the stream | It keeps a lost write |
| **A cancel after a commit** | See below |

**The model found a bug in the first version.** `--cancel` asked only the store nodes whether the promotion had committed. After a commit that no shard had heard of, a repeated and then cancelled command
resumed the shards, and they confirmed the deposed site. The first fix asked every surviving control node, and was not enough: the model's commit is one step, but the real one first waits up to 3 s for the lost site's silence.
A test on real processes cancelled in that time, and the commit then fenced both sites. Now shard 0's log orders the two. The commit makes its preparation irrevocable, a cancel resumes it first, and no id is used twice.

**A run on real processes found another.** A shard kept only the position before its *last* promotion, and the export omitted the rows up to it. After a repeated command, or in a conflict, that position lies in a later range,
so the export would have omitted lost rows. The shard now keeps the end of every range. The same run showed `nothing` as the loss of a conflict.

**A sole voter's peers delete their logs before they have the new one.** Losing that voter in the first half second left no control log. A promoted epoch is self-contained, and a control log adopts the store nodes' membership.
So a repeated promotion of a site that is already primary starts from an empty log. Keeping the obsolete log until its replacement arrives would also serve `cluster recover-control`, but needs two logs of one group on one node.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Does the promoted site keep a standby? | No, the promotion detaches it | Backfill and verification wait for a standby, so the migration would stop until a second command |
| When is the lost site overwritten? | When the operator empties its disks | An automatic copy deletes the only copy of the lost writes |
| How do versions avoid the lost ones? | The position jumps to `id << 45` | A version floor gives every row a new version, which fails every pending compare-and-set. A margin above the last position is a guess |
| How far do epoch numbers jump? | By 5,000,000 per id, so they stay below 2^31 | The first version used 10^9. The OpenAPI file had declared epochs as plain integers, which generators map to 32 bits |
| Which epoch proves a seal's outcome? | One that a control node, a decider or a store node knows as committed | The end of a learner's log can hold a handover that lost to an abort. The preview would then say `nothing` wrongly |
| What does a retry get? | Its first answer if the survivor has it, and otherwise `OUTCOME_UNKNOWN` | Expiring all sessions also forgets the answers that survived. Applying it gives one request two answers |

## Two limits that remain

**A site without a standby serves after a restart without asking.** The first design also made a promoted site ask the other one. That site is gone by definition, so every power loss at the survivor would have needed an operator.
The cost is one schedule: both sites are promoted in turn without contact, and the first restarts while still cut off. Both then accept writes until they meet, and then both stop.

**A detach does not wait for the standby.** A [lost standby](lost-standby-detach.md) must be detachable. A standby shard that hears of the detach logs it, and a promotion then refuses. The first version kept that in memory, and a restart forgot it.
Otherwise it promotes an old copy, and the preview shows its last commit and the age of its last contact.

## Cost

A primary site that restarts as a whole while its standby is unreachable used to serve after 2 s. It cannot tell that from a promotion, so it now waits for the standby or for `cluster confirm-primary`.
Three simulator tests needed that step. An ordinary request pays two comparisons of empty lists.

The first version sent the restart query from every starting node, also without a standby. That changed the message schedule of two transfer tests, which then failed: one exceeded a bound of 1.3 with 1.33, and a write of the other timed out.
They pass with the query limited to nodes that have a standby. A trace of the timeout shows no part of the query in it: the test paused the leader while a second replica was rebooting, so the shard had no quorum.
That test can therefore fail after any change of the schedule.

## Measured

One run each on one machine with a load average of 70, with 12 node processes.

| Case | From the confirmation to the end of the command |
| --- | --- |
| 64 shards, a 30 ms link, data of release 0.3.0, and a frozen lost site | 3.4 s. The first HTTP write succeeded after 4.1 s |
| 4 shards, a frozen lost site, and one frozen control node and store node at the survivor (load average 110) | Writes resumed after 7.0 s |

The simulator passed 250 seeds that lose a site. Of those, 119 promoted, 50 of them inside a seal, and 50 lost acknowledged writes. The others were refused, or ran no promotion.

Of the 3.4 s, 3 s is the timeout of the last check that the lost site is silent. A stopped site refuses the connection at once.

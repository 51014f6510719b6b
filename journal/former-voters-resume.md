# Former voters on old disks resumed beside their successors

**Found by** the project's own review of membership changes.

**Symptom.** Site A was restored from before a cutover while site B ran. A's control nodes elected a leader, which made B's exit with `overwrites committed entry`, and A's shards served as the primary.
Three replaced store nodes on old disks likewise elected a second leader of their shard.

**Cause.** Recovery polled only the voters that the old disks named, and those agreed with each other. Nodes that knew better were reachable, but not asked, or not waited for.

**Fix.** Before a poll admits a replica, the learners and the target's voters get about 2 s to answer. One whose log is later, and has other voters, vetoes the admission. Intact disks never meet that condition, because the voters first commit an entry that names those who will change.

- A shard's replicas also wait until a node outside the site's store nodes could have sent a later shard map. They could not serve before that anyway.
- A restarted primary node takes its first epoch from a control leader only after the other site's shard leaders had 2 s to answer.
- If the former voters did resume in isolation, the current ones ignore their leader once the link heals, because it lacks their [timeline](abandoned-standby-log.md).
  Both logs survive, but control is unreliable until the restored control nodes are emptied.

**No fix can exist** for a site that is restored with its control voters and reaches no other node: see [membership changes](membership-changes.md#what-no-protocol-can-do).

**Tests.** `OldDiskScheduleTest`. `isolatedSiteRestoredWithItsFormerControlVotersServesNothing` is the expected failure.

**Cost.** A site that restarts as a whole resumes about 2 s later if the other site, or one of its control nodes, is down.

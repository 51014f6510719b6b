# After a host's outage, two replicas of a shard stayed on one host

**Found by:** an independent test of the operator's tools.

**How it showed:** Three hosts ran two store nodes each, and one was down for longer than `dead_node_timeout_ms`. After its return, 2 of 16 shards kept two replicas on one host. When that host lost its disk, 4 of 60 acknowledged rows were unreadable.

**Cause:** The planner counted only the hosts of live nodes, so during the outage it dropped the rule that separates hosts. No later pass looked for shared hosts.

**Fix:** `HostLimit` counts the hosts of all nodes that are not draining, and allows the lowest number of replicas per host that they permit. A new pass separates replicas that exceed it, which also repairs existing clusters and a site that gains a host. Status names both conditions.

**Tests:** `HostPlacementTest`.

**Cost:** Such a shard has two live replicas until the host returns or is replaced.

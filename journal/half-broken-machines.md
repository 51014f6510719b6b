# Half-broken machines

## A hung fsync blocked elections

A node whose fsync hung kept its two healthy peers without a leader for 9-16 s. Pre-votes need no disk, so it won them, started a term, and
could not sync its own vote. Each such term reset its peers' timers and lengthened their backoff. In `HalfBrokenNodeTest`, no leader appeared within 30 simulated seconds.

| Option | Result |
| --- | --- |
| Stop the process when an fsync takes too long | Not built. A slow shared volume would stop a whole site, and a restarted replica counts as failed. |
| Sync before each pre-vote | Not built. It adds an fsync to every failover, and a ballot would time out on uniformly slow disks. |
| No campaign and no pre-vote while an fsync is older than the election timeout | Chosen. A disk that is merely slow is below that age part of the time, so it still votes. |

The worst of 150 simulated elections now takes 281 ms. On real processes, with a hung fsync and a 0.7 s partition, the slowest write took 0.8 s in three
runs of three, as it did with a healthy disk.

## A slow leader kept its groups

A leader that stalls for less than the election timeout is never replaced, and `PeerStalls` even extends its timeout.

| Signal | Drawback |
| --- | --- |
| The event loop's own delay | It misses packet loss. |
| The round trip of frames | After a stall, only the newest frame is echoed, so the sample is short. |
| Commit latency | It blames the leader for slow followers. |
| The share of time in which the newest echo is over 80 ms old, with the best peer (chosen) | A follower with no other peer cannot show that it is better, so a lone group does not move. |

Only the last was built. A node above 10% over about 3 s transfers one group every 200 ms, to followers below 2.5%. It gets none back for 30 s.
In simulation, with stalls of 200 ms every 600 ms, the group left after three stalls of the processor, and after four of inbound or outbound packets.
One stall, or 40 on all nodes together, moved nothing. The thresholds were chosen by reasoning, and not tuned.

## A dead node's shards all went to one peer

On separate machines at Dovetail's load per node, a power loss delayed a write by 1,073 ms. All six shards of the node had the same second replica,
which then led 11 of 16 shards and saturated. New clusters now alternate the followers' order. A hash of the shard in the election's ranking would also
help existing clusters, but splits six shards evenly only a third of the time, and was not built.

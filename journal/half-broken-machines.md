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

## One link or disk broken permanently, on real processes

Twelve processes on a busy machine at af87d19, with nine HTTP writers and a few rows. Three trials each, on one cluster per script.

| Fault | Slowest write, s | Expand to cutover, s |
| --- | --- | --- |
| None | 0.28, 0.57, 0.64 | 3.3, 3.2, 4.4 |
| Source leader to target leader | 0.59, 0.58, 0.56 | 3.7, 4.6, 3.7 |
| Inside the primary site | 0.58, 0.65, 0.57 | 3.7, 4.0, 2.6 |
| Inside the standby site | 0.60, 0.56, 0.57 | 2.8, 2.7, 3.8 |
| Store node to control leader | 0.56, 0.58, 0.56 | 3.1, 3.8, 4.3 |
| Control leader to store node | 0.57, 0.60, 0.57 | 3.7, 3.6, 2.8 |
| A sealed source leader hears no control node, and cannot send to the target | 0.32, 0.12, 0.13 | |
| A sealed target leader hears no control node | 0.49, 0.31, 0.26 | |
| A hung fsync, and then a 0.7 s partition of the other two replicas | 0.84, 0.84, 0.81; 0.84 with a healthy disk | |

A store node cut off from its peers, or from all nodes, lengthened the migration to 5.7-7.2 s, in one trial of each of four cases.
In the simulator, a target leader whose whole disk hangs inside the seal pauses writes for up to 1.26 s, about the time after which it transfers its groups.

## A restarted node rejoins

A primary node that led 5 or 6 of 16 shards was killed for 3 s, three times per build. Each build had 7 cores and 46,500 requests/s, in read-flip, at the same time.
The data was on tmpfs, since other work shared the disk. So the code was cold and the pages were not.

| Shards return | Slowest write in the 20 s or more after each restart | In 15 s without a fault |
| --- | --- | --- |
| After their first second of prompt mirrored answers, so nearly together | 101, 93, 119 ms | 51 ms |
| **After 1 to 7 s, by shard number** | 86, 72, 108 ms | 67 ms |

The gain is near the noise. It was kept because a later shard is then judged under the real load of the earlier ones. The survivors carry their extra shards for up to 6 s longer.
So a rejoin is still not free. One earlier rejoin, at 77,500 requests/s through a userspace link, delayed writes by up to 634 ms. Reads and the other nodes were as slow, so that link or the machine was probably saturated.

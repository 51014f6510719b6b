# A suspected heap leak

**Found by:** the [one-hour soak](node-memory.md), in which three nodes' live heap grew by 9 to 18 MiB in 40 minutes.

**Method:** At c936f96b, 12 nodes with 4 shards and `memory_mib` 512 ran for 62 minutes without a restart, on 4 shared cores and so with the serial collector.
5,376 short-lived Java clients with distinct names sent 1.6 million requests for 20,000 rows, and none failed. 92 migrations each changed a column and moved the site; every fourth was followed by a detach.
Each node's class histogram was taken after a full collection, 23 times.

| Live heap, MB | Minute 3 | 14 | 30 | 45 | 62 |
| --- | --- | --- | --- | --- | --- |
| Store nodes | 24-29 | 31-33 | 38-39 | 38-40 | 39-41 |
| A control node that never led | 14.2 | 14.8 | 15.6 | 16.5 | 17.2 |
| The control leader of site b | 14.5 | 15.6 | 18.4 | 21.4 | 24.2 |

| What grew | Bound |
| --- | --- |
| Control nodes: usage per client name and shape | 10,000 entries, which the run did not reach |
| Control nodes: history | 4,096 actions |
| Sessions; compiled plans | About 65,000 per shard; 64 |
| Control leader: chart samples | 600 per shape that the nodes have served since their start, about 0.1 MB |
| Store nodes: counters per client name | 4,096 per such shape, about 0.6 MB |
| Store nodes: byte arrays | Not attributed. They rose by 5 MB at minute 24 on every node, and by 0.5 MB at most in the last half hour on the two examined |

**Result:** No object count grew with requests or time alone, and nothing was changed. Each migration leaves under 1 MB until the nodes restart.
Arrays of `int` and `long` grew by 0.5 MB in the last half hour, so a leak of that rate is not excluded. The run covers neither G1, HTTP nor faults.

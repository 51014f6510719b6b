# A hot shard delays its neighbors (open)

**Found by:** the [measurements of hot shards](hot-shards.md): at 300,000 requests/s to one shard, its neighbors' read p50 was 8 ms, against 2 to 4 ms on other nodes. No answer is wrong, and the leader balancer moves the neighbors within 15 s if another node has room.

**Cause:** A client's requests for all shards of a node share one connection. The node must read and decode each request of the hot shard to reach the next one. Its queues are bounded, and past the bound the hot shard's requests run in order of arrival.

**Tried:** Reads on a pool, a write queue per shard, and shorter turns under a backlog, as that entry describes. They cut the delay from about 500 ms. Nothing further has been built.

**Why no change to the node can remove it:** Refusing a request also takes time, so some rate exceeds any node, and the backlog is then in the shared connection. Isolation needs a limit per shard in every client, or a connection per shard. Both would cost ordinary loads throughput.

**Test:** `WriteSchedulerTest.neighborOvertakesAHotShardThatHasFilledTheQueues`, an expected failure.

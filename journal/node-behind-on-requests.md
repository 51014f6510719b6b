# A node that was seconds behind kept its shards, or got them all back at once

**Found by** an independent tester, on 42 machines with 2-53% steal time.

## How it showed

- A node with 54-66% steal led five shards for 201 s. Their writes took up to 7.5 s, and the status listed no problem.
- Another got its five shards back within 0.11 s, five times in 212 s, and began to give them up again within 3.5 s.
- When its neighbor lost power, that node won five of seven elections.

## Causes

- A node was judged by Raft's echoes and its ticks. The input quota lets both overtake client requests, so they miss a backlog.
- The successor's warm-up ended after 15 s whatever its result, and ran during the hold. So every shard was ready when the hold ended.
- The hold was constant, and elections ignored it.

## The signal

| Option | Verdict |
| --- | --- |
| The request delay of the heartbeat, which `saturation` reads | Rejected: it includes the commit, so slow followers or slow disks would count against the leader |
| The busy share of the event loop | Rejected: batching makes it 68-87% at a normal load, and it was 74% in an overload |
| The node's rate against its peers' | Rejected: at equal offered rates it cannot tell a slow node from a site near its capacity |
| A send time in each request | Rejected: it costs bytes in every request, and counts a slow client against the node |
| **The time for which the input quota has been exhausted** | Chosen: over 100 ms, for 2 s more than it was not |

That is a duration and not a delay. A saturated node with 200 connections seems to have had it continuously at a read latency of about 30 ms.
No signal shows a peer's spare capacity. So a transfer is an experiment, and the rest of the design bounds the failed ones.

## What keeps leadership from bouncing

| Case | Rule |
| --- | --- |
| Every node is overloaded | A node with any recent backlog is not `PROMPT`, and gets no shard |
| A hot shard | It stays if it is served at 24,000 rows a second. Its neighbors leave |
| A shard of large rows, too heavy for any node | `TimeoutNow` says that the sender was behind. The receiver keeps that shard for a minute, or until it has served it well for 5 s |
| The receivers fall behind | They return the shards during the hold, one at a time, without the mirror test |
| A return fails | The hold doubles, up to 8 minutes. Only a hold in which the node gave up a group counts, so repeated general overloads prolong none |

## The return

Two leaders do not know of each other's transfers. Staggering by shard number, as after a restart, still lets equal remainders move together.
So the returning node decides: `LeadershipPacer` asks the leaders of all its shards but one to keep them, with the message of the JIT warm-up.
It accepts that one for 12 s, which is less than the warm-up's limit, and then tries the next.

## Elections

A degraded voter ranks after the others. Followers exchange no messages, so a healthy one may not know that it has moved up, and both have the same rank.
The first version added a whole rank for that. `ElectionTest.failoverIsSlowerOnlyShortlyAfterStalls` then took 621 ms against its limit of 600:
in a lone group, the followers of a stalling leader have no other peer, and count themselves as slow. One tick is enough, and passes.

## Results

The tester's scripts, on 8 cores. A node runs for 2 ms of every 20. The old figures are the tester's.

| Script | Old | New |
| --- | --- | --- |
| The node leads 4 shards | In 1 of 3 runs it kept them, and write p99 was 8,782 ms | In 2 of 2 it led one after 45 s and was named. Write p99 was 23 and 47 ms |
| It is still slow when its hold ends | All shards returned, in two of three runs within 0.1 s. Write p99 was 401 to 10,093 ms | One run: one shard returned. Write p99 was 26 ms |

The first script does not show which signal acted, or how soon. In the simulator, three shards leave within 5 s.
In [the main job on 42 machines](dovetail-on-42-machines.md), three nodes were named, and no promise was broken. The two nodes that took over one's shards finished the backfill last.

## Costs

- Near a site's capacity, a shard can move to a node that cannot serve it either, and back. The holds space those attempts. This was simulated, not measured.
- A return takes 2 s per idle shard, and 3 to 9 s per busy one. A shard whose mirrored requests always take over 50 ms stays away until its leader is slow.
- The status names a node only if it had a backlog. One that only loses packets still gives up its shards silently.

**Tests:** `SlowNodeScheduleTest` and `HalfBrokenNodeTest.degradedReplicaLosesTheElection`.

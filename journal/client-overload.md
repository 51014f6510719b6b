# The client under overload and in a switch

## Problem

In a profile of an overloaded generator, 17% of the CPU time went to visiting outstanding calls: each tick, probe reply
and disconnect walked all calls of a shard. Three more mechanisms added load when the cluster was slowest:

- Each refused call retried by itself every 100 to 200 ms, so one second of backlog offered about six times the normal rate.
- A request was repeated after 1.2 s, even if it was only waiting in the node's queue.
- Late `NOT_LEADER` hints could move the presumed leader back and forth, and each move resent every call.

## Decisions

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Finding what is due | Calls are listed per shard in deadline order, and attempts per node in send order. A tick reads the heads. | A timer per request costs a heap operation each. A timing wheel for each of 400 clients stays in no cache. |
| Matching replies | An array indexed by the call id's low bits; allocation skips occupied slots. | Netty's open-addressing map: with consecutive ids, each removal scans the whole backlog. |
| Retries | One queue per shard. A backoff releases 1/32 of it, and each success releases two more. | A congestion window for all calls: a shard that refuses only writes or scans would delay its reads. |
| Lost requests | Repeat once the node has answered a request sent 400 ms later. Pings supply such answers. | A shorter fixed timeout duplicates every request of a slow node. |
| Hints | A refusal of a superseded attempt changes no route. | |

The fixed 1.2 s timeout was also too long. In simulation, a target leader cut off for only 100 ms at the seal paused writes for 1.3 to 1.4 s.

`OverloadTest` holds the effects, in simulated time. A backlog of 2,000 refused writes causes fewer than 2,000 retries in 3 s, and drains
within 250 ms. A node whose delay grows to 6 s receives no duplicate.

**No gain was shown on real processes.** Three nodes per site at 51,500 requests/s, three alternating runs, no failed request:

| Burst | Read p99 of the worst second, old router | New router |
| --- | --- | --- |
| Six times the rate for 1 s | 791, 635, 733 ms | 520, 614, 664 ms |
| Four times the rate for 6 s | 348, 569, 332 ms | 514, 403, 279 ms |

Both recovered within about a second. Neither burst built a backlog that reached the old timeout.

## Held requests go to the target first

At the full load a switch holds about 25,000 requests. Sending each to both sites made the source hold them all and then refuse them all, just
when the clients had to read the target's answers. A switch aborts only at its deadline or after an election, so for the first 300 ms of a
seal the client sends to the target alone. That saves one request and one reply per held call. After 300 ms, or once a reply shows an abort,
the source gets the calls too.

The cost: a client that meets the seal just before an abort, and cannot reach the target, waits up to 300 ms longer.

One sentinel request at the source, per shard or per node, was rejected. A client has only about one held call per shard, and a sentinel per
node would miss a shard that never received the seal.

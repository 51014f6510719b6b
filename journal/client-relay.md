# Routing around a leader that one client cannot reach

## Problem

On [1,000 machines](scale.md), links between some app servers and one leader failed, and two app servers lost parts of a
whole site. A leader that its followers reach stays the leader, so those writes waited up to 39 s, which violated P5.

## Options

Only the last row was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Move the leadership when clients complain | One client's broken link would move a shard for everyone, and two clients can want different leaders. |
| A gate that checks each app server's route to the standby | One broken app server would block every cutover, and a link can fail after the gate. |
| Followers always forward, in place of `NOT_LEADER` | Clients with outdated routes would silently take two hops, and outdated hints can form a cycle. |
| A relay with a table of pending requests | It needs timeouts and a second budget, and gains only a quicker refusal. |
| The client names the relay and the target; the relay keeps no state | Chosen. |

## Design

The relay adds the connection's id and name to the request, and the target returns that id with the reply. The target handles the
request like any other, so deduplication, the epoch fence and shape usage needed no change. It never forwards, so there is no cycle.
After a relay restarts, an id can belong to another client, which ignores the reply because call ids start at a random 48-bit number.

Relayed messages have their own connection between two nodes, opened on first use. Its queue is bounded like any other, and a full one drops no Raft message.

A route belongs to a node, not to a shard, so one search serves all of that node's shards:

1. A follower that names the suspected node as leader gets a probe to relay to it.
2. If no replica of the site has answered for 150 ms, or the search has lasted 500 ms, replicas at the other site relay probes to every replica of this one.
   That also finds a new leader at a site that the client cannot reach at all.
3. The client adopts a relay when relayed replies have arrived over at least 20 ms with no direct one.
4. A silent relay is dropped after the usual ping timeout. A direct probe every 250 ms ends the detour once it is answered.

## A slow leader is silent too

Adopting a relay repeats every request in flight, which is the worst reaction to overload. Two rules prevent it. The 20 ms of step 3 cover a leader that resumes
from a pause and answers on both routes at once. And a node whose client input has been waiting for 150 ms drops relayed requests, which would otherwise overtake
that backlog. The cost was that a cut-off client [got no service](relay-under-overload.md) from a leader that stayed overloaded. Both rules come from reasoning, not from a failed run.
`RelayScheduleTest` has a case for each, which fails without its rule.

Only an answered direct *probe* ends a detour. Any direct reply would not do: after a one-way cut, replies to held requests still arrive.

## Results

Simulated time for the first write after the cut, with 30 ms between the sites (`RelayScheduleTest`). Ranges cover lost requests, lost replies and both.
With relaying disabled, 16 of its 17 cases fail; the other checks that a healthy switch relays nothing.

| The client cannot reach | Write |
| --- | --- |
| The leader | 275-277 ms, of which 225 detect the silence; later writes 1 ms |
| The leader, and then its relay fails | 273 ms |
| Any node of the primary site | 544-545 ms |
| The same, and then the leader freezes | 950 ms |
| Either site's leader, from the seal on | 325-468 ms |
| Any node of the target site, from the seal on | 616-617 ms |

`RelayIT` takes a client with a link to one of six store nodes through a cutover on real processes. The run on 1,000 machines was not repeated.

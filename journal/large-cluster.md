# Preparing the third run on 1,000 machines

## Problem

[Both earlier runs](scale.md) violated P5, and their fixes had run only on a few nodes. The second run kept 240 of its 585 violations, so its causes were inferred.

## The causes in simulation

`LargeClusterScheduleTest` has 42 nodes, 12 shards and 20 app servers, with a 30 ms link. Each case includes a cutover, except the last.

| Condition | Slowest write |
| --- | --- |
| Two shard leaders, the control leader and an app server each lose a fifth of their links at the seal; 20 seeds | 371-592 ms |
| The same links are missing throughout; 20 seeds | 367-546 ms in 16. In four, the `control-quorum` gate stays closed and names the control nodes that the leader cannot reach |
| A fifth of the app servers lose the source's; the target's leader at the seal | 38; 367 ms |
| A leader loses power, and restarts at the seal | 253 ms |
| Two leaders stall for a third of the time, 33; 200 ms at a time | 65; 234 ms |
| Each handshake takes an app server 125 ms | 375 ms |
| A node that leads no shard is elected, and its handshakes take 1.2 s in all | 1,853 ms before the change below; 280 ms |

Three cases also ran once with 600 nodes and 198 shards, up to their final scan: 366 ms with links missing throughout, 201 ms with stalls of 200 ms, and 120 ms with handshakes of 20 ms.

## Connections to followers

With more nodes than shards, some nodes lead nothing, and no client was connected to them. Such a node got every client's TLS handshake on its event loop during its election.

| Option | Verdict |
| --- | --- |
| Use at least as many shards as nodes | The shard count is fixed, and nodes are added later. |
| Run handshakes off the event loop | Not built. The election would be undisturbed, but on two cores the writes would still wait for the handshakes. |
| **Clients connect to every replica of the shards that they use** | Chosen. It costs idle connections, as many as a cluster whose nodes all lead already has. They open after those to the leaders, at a bounded rate. |

## The mirror gate and broken links

In the second large run, a fifth of the app servers could not reach one leader. Mirroring, which came later, would have kept its gate closed for good if that shard was busy:
the simulated cutover had not started after 90 s. At 198 shards and an average one, only 13 to 18 of 20 clients passed at a time.

| Option | Verdict |
| --- | --- |
| Ignore a few silent nodes | A node whose disk reads hang is silent too, and must close the gate. |
| Relay the copies | It needs a relayed form of two more messages, and still needs the search for a relay. |
| **An unanswered copy starts the relay search at the standby** | Chosen. A leader that is relayed within its site gets no copies, and the other clients judge it. The cutover's slowest write is under 100 ms, against 367 ms when the search starts at the seal. |

The gate also waited up to 45 s while the whole target read over 1,000 rows a second from disk, which is five per leader at 198 shards. That allowance is now per node.

## A run that explains itself

The JSON report now has every violation, the slowest writes of each second with their client, shard and send delay, and the wall-clock time of its origin.
Many clients on one shard point to a node, and one client on many shards to an app server.

## On 66 machines

Each machine had the large run's load: 30 one-core app servers at 775 requests/s, and 30 store machines, with TLS and a 30 ms link. They had 2 cores, or 6 for the shard with 9,300 requests/s.
Each row is from one of two runs, at 014df028 and 3a0531bc. Neither had a violation or a failed request.

| Condition | Slowest write |
| --- | --- |
| The first eight cutovers; 21 control windows | 58-92; 56-98 ms |
| A source leader; a target leader loses power in the seal | 389; 346 ms |
| The control leader freezes in the seal | 387 ms |
| A fifth of the app servers cannot reach site B's busiest leader, seven cutovers | 68-88 ms |
| Two leaders and an app server each lose 14 links: at that moment; in the next nine cutovers | 444; 61-85 ms |
| Leaders stall for a third of the time, 33 or 200 ms at a time, seven cutovers | 64-113 ms |
| A leader loses power outside a cutover, four times | 290-304 ms |
| It takes its shard back | 127, 135, 133 ms; 495 ms on a slow machine that logged its class loading |
| The same in the first run; the first cutover to a restarted standby leader | 247, 413; 482 ms |

**Missed: a rejoin should cost nothing.** Mirrored requests warm the request path, but not the code that only a leader runs. In the logged takeover, the event loop took 290 ms from the election to its first answer,
and loaded about 75 classes and lambdas in that time. A short rehearsal before the takeover would load them. It was not built: a rehearsal has [starved restarted nodes](fault-test-findings.md) before.

The runs also showed three errors of measurement:

- The generators' clocks were 41-82 ms behind the first one's, which shifts the windows by a whole pause. Set from that machine, they agreed within 1 ms.
- Each further generator began at the full rate until it had read the first step, so the first second had writes of 0.7-0.9 s. It now starts at that step's rate.
- Only the leaders' links were capped, but followers send copies too.

A third run corrected all three. It had no faults, 4 cores for the busiest shard, and 10 Mbit/s of the link per shard. Backfill and copy took 92 s instead of 37, and the 21 cutovers paused writes for
64-141 ms, with a median of 83 against 59 ms in the control windows. Queueing on the capped link made the status report broken links that were not, and at times an unknown lag.

**Failed:** 390 store nodes on the same machines, to give each app server 195 leaders. Thirteen idle JVMs nearly saturate two cores, so the cluster took 100 s to bootstrap, lost leaders after expand,
and was stopped unchecked. Each generator then had about 1,000 connections and used 40-100% of its core at 103 requests/s, in part to search for those leaders. The loader's connections are now closed
before the load starts. Whether one core suffices for 594 connections at the full load is not shown.

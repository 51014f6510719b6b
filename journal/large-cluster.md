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

# Recovery from a partition

## Problem

On six virtual machines, a 4 s partition between the sites at a switch's decision paused writes for 7.1 s. The emulated link cannot show this,
because it drops messages above TCP.

## Reproduction

Each site ran in a network namespace, with TLS, an emulated 30 ms round trip, 10 clients and 900 requests/s. A script detached one site from the bridge
between them when the control leader logged the handover. Pauses ended at about 3.5 s or 4.5 s, whatever the length of the cut.

- **One SYN per second.** A silent connection is closed after about 2.4 s. Each new attempt then waited 1 s for its only SYN, which gives those two times.
- **A half-recovered connection.** After a 1.7 s cut, the command returned at 2.4 s but a write took 3.5 s. That is the time of TCP's fourth retransmission.
  Any input satisfied the liveness monitor, even if the connection's own output was still in backoff. This was inferred from the times, not seen in a capture.

## Options

| Option | Result |
| --- | --- |
| A connect timeout of 200 ms | Not built: a link with a longer round trip could never connect. |
| Overlapping attempts every 200 ms, of which the first result decides | Chosen. An unreachable node gets five SYNs a second per route. |
| `TCP_USER_TIMEOUT` of 2 s, the liveness timeout | Chosen. It needs the epoll transport. |
| The same at 1 s | Not built: an overloaded network would drop connections, and add TLS handshakes to its load. |

One run of each build. The two changes were not timed apart.

| Cut | Write pause before | After |
| --- | --- | --- |
| 1.7 s | 3.48 s | 2.61 s |
| 2.5 s | 3.45 s | 2.78 s |
| 3.4 s | 4.55, 4.62 s | 3.71, 3.73 s |
| 4 s | 4.58, 4.48, 4.49 s | 4.46, 4.54, 4.21 s |

The time lost after the link heals fell from 0.5-1.8 s to 0.2-0.9 s. A 4 s cut happened to end shortly before an attempt, so it gained least.
The 3.1 s of the virtual machines did not appear here, and that run was not repeated. The namespaces had static neighbor entries and idle cores.

## The rest, on separate machines

With the primary at the remote site and 77,500 requests/s, five cuts of 4 s delayed writes by 6.7, 9.5, 8.9 and, for the worse of the last two, 9.2 s.

**Wrong guesses:** TCP's fifth retransmission, and the handshake timeout. `ss` showed every connection established within 0.3 s of the heal, and none closed afterwards.

A log of each slow call's attempts gave the cause. Connections between nodes returned before a client's own, so it adopted a relay and sent its whole backlog through it.
The leader, which had a backlog too, dropped relayed requests. Each loss doubled the call's timeout, up to 3.2 s, and that wait went on after the direct route was back.

A client now repeats its relayed attempts when a direct probe is answered. The worse of two cuts then took 6.7 s. The probe still takes about 1.5 s, probably because the relayed backlog
delays the client's handshake. Waiting longer before adopting a relay was not tried.

## The backlog

Each site ran in a network namespace, joined by TUN devices with a real 30 ms round trip, on 14 cores. There were 100 TLS clients, 16 shards and 77,500 requests/s, with the primary at the remote site.
That reproduced the 6 s, so the load matters and separate machines do not. A 4 s cut leaves 310,000 requests, which take about 2 s to serve. The pause depends on their order.

**Wrong guess:** that the early relay was the whole cause. With only the client's changes, two cuts on overloaded cores still took 6.8 and 6.6 s. The first clients to reconnect filled their sockets, and a node
handled a whole socket buffer per turn. So a later client's probe waited for a round of hundreds of requests per connection, and then the client took the silence for a failure.

| Change | Slowest write without only this change |
| --- | --- |
| A backlogged connection yields after 32 frames | 5.47 s |
| A client sends the backlog of all of a node's shards oldest first, not shard by shard | 5.93 s |
| After a search of 2 s, a client waits 1 s for the direct route before it adopts a relay | 5.44 s |
| The reconnect backoff counts from the start of the failed attempt | Not timed alone |
| **With all four** | **5.21, 5.34, 5.01 s** |
| With none, alternating with the row above | 6.32, 6.13, 6.16 s |

All nine cuts ran on one cluster, and no request failed. So the time lost after the heal fell from 2.1-2.3 s to 1.0-1.3 s. In the sampled slowest calls, 0.1-0.2 s of that is the backlog, and the rest is reconnection:
most clients resend after 0.4 s, and the last after 1.1 s. The floor is about 0.35 s, for one SYN interval and five round trips. The late handshakes probably wait for loops that serve the early backlogs.
Handshakes on the I/O threads were not tried.

The cost: if a client's direct route stays broken after a partition, its relay starts 1 s later.

A test of a link cut just after a handover found another delay. A client that had missed the seal asked a random node for the epoch every 250 ms, and half of those were across the cut.
It now also asks the replicas at the other site through which it probes.

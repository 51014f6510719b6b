# The pause of an app server that is short of CPU

## Problem

On 266 machines, the slowest write of 33 of 46 cutovers came from an app server with at least 30% steal time. In the worst, one with 73% paused for 1,439 ms, and the next for 927 ms.
That server also retransmitted 73 TCP segments in that second, which the client cannot change.

The client counted a node's silence in ticks of its 25 ms timer: five until a ping, and four more until the search for a successor. A tick that a stall delays still counts once,
so a client that runs for 10 ms in every 100 needs 900 ms instead of 225.

## Options

| Option | Verdict |
| --- | --- |
| Count elapsed time | Rejected: after a pause of the client, every node with a request in flight would be suspected before its reply was read. |
| **Count elapsed time, but at most 75 ms per tick** | Chosen. A suspicion needs two ticks before the ping and two after it, so one pause never causes one. A client with enough CPU behaves as before. |

`StarvedClientTest` shows both properties in simulated time. How much of the 1,439 ms the ticks caused is not known.

`bench` now reports each app server's pause and steal time, so that the next run can tell a slow machine from a slow cutover. Its initial heap is at least 1 GiB, the size that the run on 266 machines had set by hand.

## The history check on a small machine

The hottest key of the full load has about 4.6 million operations. A generated history of that size, with whole-row writes, a clock error of 30 ms and no unanswered write,
took 21 s and 1.5 GB on one core. The checker needed no change.

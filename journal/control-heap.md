# A control node's heap

## Problem

On 266 machines, four of five unplanned changes of the control leader followed a collector pause of 205 to 444 ms. The longest pause took 509 ms, and grew the heap from 192 to 332 MiB with 43 MiB in use.

A control node started with 64 MiB, and its young generation was capped at 32 MiB. G1 grows the heap when pauses take too large a share of the time. With the cap, growth cannot lower that share,
so G1 grew the heap again and again, and touched each new page inside a pause. Polls of the status caused much of the allocation: it had 16 kB in a small cluster, and 155 kB in the large one.

## Options

| Option | Verdict |
| --- | --- |
| A store node's initial heap, 1,760 MiB | It prevented the growth locally and on 26 machines. Rejected: a control node has some 15 to 45 MiB of live data, and runs beside databases. |
| No pre-touching | Not tried. The pause that first copies into new pages would fault them in instead. |
| **An initial heap of 128 MiB, plus 4 MiB per shard and 2 MiB per node** | Chosen. The coefficients are estimates, not fitted. |
| **`GCTimeRatio=1`** | Chosen too: it raises the share of pause time from which G1 grows the heap. Store nodes keep the default, since nothing was measured for them. |
| **`GET /v1/status-summary`** | Chosen for the polls of `bench`, up to 20 a second. It lists no shard, node or app server. The `migrate` commands already wait on their own request, and `cluster start` needs the shards. |

## Measurement

One control leader of 50 shards and 8 nodes answered four clients that polled the whole status, of 72 kB, for 60 s. Each version ran once, on a heavily loaded machine. The two JVM options were not measured separately.

| Version | Statuses per second | Pauses | Pauses that grew the heap | Longest pause |
| --- | --- | --- | --- | --- |
| 0.3.0 | 53 | 97 | 11, from 68 to 2,488 MiB with 13 MiB in use | 1,162 ms |
| Both options | 86 | 22 | 0 | 65 ms |

The run on 266 machines has not been repeated.

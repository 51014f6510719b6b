# What a PostgreSQL write pause spends its CPU time on

**Problem.** `postgres-64-shards` broke the 2 s bound in two of three runs, against a target of 500 ms. `postgres-local` paused for up to 1,195 ms, against 250.
The earlier entries blamed the applications' backends, which a cutover ends and starts anew. Neither scenario had been profiled by process over a whole pause.

**Method.** `perf` sampled 12 reserved cores of a busy virtual machine, and the servers' logs told what each process was. Two smaller scenarios ran there, with PgBouncer 1.18 and a 30 ms link:

- 24 shards on 3 + 3 servers, with the cores, load and pools per shard of `postgres-64-shards`, and 8 cutovers.
- One shard with the load and pools of one of `postgres-local`'s, and 10 cutovers.

Each figure is from one run. The disk was shared with other work.

## Many shards

The cores were 94 to 96% busy from the first `PAUSE` on. This is the CPU time per shard in the next 700 ms, for one cutover to the remote site and two back:

| Work | To the remote site, ms | Back, ms |
| --- | --- | --- |
| Two apply workers and two WAL senders restart, because both sites change their subscription's publication | 83 | 71 |
| The applications' old backends exit | 31 | 27 |
| Their new backends start | 47 | 40 |
| The driver's sessions: seal, drain, opening and polls | 72 | 81 |
| Control nodes, routers, the generator and other processes | 51 | 58 |
| Java's compilers, mostly in a node that leads for the first time | 14 | 31 |
| The postmasters' forks, PgBouncer and the link | 22 | 22 |

**So the applications' backends are only a fifth.** The profile also showed two things that made a slow pause slower.

- The control leader followed the cutover while the applications' backends were starting. For the next 300 ms, the new term's logins took over half of the cores.
- A step of over 500 ms made the leader suspect its routes. It logged in to every database that had not answered yet. If such a login times out, the other nodes try it too, and the voters then try all other databases.
  One run had 525 such logins, in bursts. That is a feedback loop, and a candidate for the [unexplained collapse](postgres-many-shards.md#at-full-size), which was not reproduced.

| Change, cumulative | Median pause, ms | Worst, ms | Probe logins | Steal time |
| --- | --- | --- | --- | --- |
| Before, two runs | 974; 1,093 | 1,179; 1,373 | 525 in the second | 1.8%; 4.2% |
| The voters wait 50 ms per further shard of a host, up to 1.5 s | 696 | 924 | | 0.4% |
| The leader probes only after 300 ms without progress, and at first only two databases | 723 | 820 | 44 | 0.1% |
| A seal's loops poll every 1 to 10 ms by the server's shards, also while idle sessions exit | 645 | 735 | 42 | 0.1% |
| Not kept: the source changes its publication 150 ms before it pauses the routers | 542 | 604 | | 0.1% |

The host was noisier in the first two runs, so the second row overstates its gain. The third row's aim is the slow case, and its median is within the noise.

An [earlier entry](postgres-many-shards.md#rejected-and-wrong-guesses) rejected the voters' wait, because it would only move a cost out of the measured window.
It does not: the window ends 500 ms after the command, which still waits for the voters. The clients now meet two short delays in place of their sum.
The price is a longer command, and a longer time in which the control log needs the former primary's site.

The last row was not kept, for two reasons. From that change on, a write at the standby with disabled triggers [reaches the source](postgres-standby-write-reaches-primary.md), so it would lengthen that window by 150 ms.
It would also spend a fifth of the drain timeout, and so abort more seals on an overloaded machine.

## One busy shard

Here the backends are the cost. There are 72, and the times are in ms from the first `PAUSE`.

| Step | To the remote site | Back |
| --- | --- | --- |
| Open transactions have ended | 25-42 | 108-144 |
| The pools resume | 99-128 | 233-263 |
| CPU time of the old backends' exit, of which 40 to 50% unmaps shared buffers | 580 | 590 |
| CPU time of the new backends in their first 300 ms, of which the steady load would take about 600 | 1,460 | 1,820 |

The median pause was 373 ms. The first took 466 ms with 800,000 rows, and 585 ms with 2.5 million. In the latter, closing the source and opening the target each took about 100 ms longer than later.
Long-lived backends have more pages to unmap, which would explain the first of those. The profile missed that cutover, so the cause is not known.

## Warm backends: four designs, none as safe as the fence

The fence's argument is that a closed database has no application session, and admits none. It needs no living driver or router. These designs were checked against that, by reasoning, and were not built.

| Design | Why not |
| --- | --- |
| Admit PgBouncer's logins at the standby just before the seal, and hold their queries | `CONNECT` is granted to a role, not to a route. A direct client of that role could log in then, and read outdated rows. Refusing its statements is the [`USAGE` fence](postgres-two-tiers.md#designs-that-were-measured-first) again |
| Let those logins wait inside `connect_query` until the opening | The same hole. And PgBouncer has one login in progress per pool, so 6 of 72 backends would be warm |
| Admit logins after the drain, when the target is current | An abort would have to close the target before it reopens the source, so a cut link would keep both sites closed. It would gain one round trip |
| Keep the source's idle backends behind table locks until the resume | The locks end with the driver's session, and a surviving backend then reads outdated rows. They would also block the reverse stream |

**Writing the marker once the sessions are signalled,** without waiting for their exit, would overlap at most one round trip. A signalled idle session runs no further statement.
But the seal finds a [dropped replication origin](postgres-dropped-origin-loses-rows.md) through statistics that a session reports only when it exits, so it must wait.

**The wait for transactions on the way back** is their own time: three round trips. PgBouncer cannot tell a single statement from a transaction's first, so it cannot let single statements pass meanwhile.

## At full size

These runs are from f64b59fe, on 32 virtual cores that ran nothing else. [Performance](../docs/performance.md#the-main-job) has their other figures. All but the fourth ran beside `sample-machine`.

| Scenario | Steal time | Median pause, ms | Worst, ms | Result |
| --- | --- | --- | --- | --- |
| `postgres-64-shards` | 19% | 723 | 126,814 | **It collapsed in the ninth cutover's command,** with 91,872 failed requests. The first eight paused for 642 to 874 ms |
| The same | 10.5% | 711 | 14,534 | **3,556 violations,** and 30 seals for 20 cutovers |
| The same | 6.2% | 705 | 4,199 | **534 violations,** and 32 seals for 21 cutovers |
| The same | 0.1% | 649 | 762 | Passed. At the same steal time, 0bd77905 had 945 and 1,283 ms |
| `postgres-local` | 0.0% | 551 | 943 | No violation, but its deadline ended it before contract. c8f36f8b had 571 and 1,195 ms |

**So a collapse is still possible.** The failed runs' logs were not kept, and the fourth run, which was to explain them, met a quiet host.
No earlier commit has run this scenario with these pools at over 2.1% steal time, so a regression is not excluded. Nor is the sampler's own load.
One shortened run of each of two commits, on 24 cores and without the sampler, suggests none. a652efbf had a median pause of 2,067 ms, a worst one of 3,562 and 232 violations in 7 cutovers.
f64b59fe had 908 and 1,357 ms, and no violation in 10. Their steal times were 0.5% and 0.0%.

Two observations give a lead, which is untested. In the second and third runs, the worst pause was on the way back, and shard 46 was most often the last.
And on a starved machine, seals on the way back aborted because the front router did not acknowledge within 400 ms. A busy shard's two backends per role may then be too few to work off its backlog across the link.

### Where the time went

The first table has the seconds until that share of the shards had finished. The CPU limit is the time that the measured CPU use would take on all 32 cores. The shares of the cores' time are in percent, up to the 90% mark.

| Run | Task | 50% | 90% | Last | CPU limit | Compute | Send | Disk | Steal | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 shards, third run: 46 s, limit 28 s | Enter expand | 4.3 | 5.1 | 5.4 | 4.4 | 81 | 2 | 1 | 4 | 13 |
| | Conversion | 4.8 | 6.3 | 7.5 | 6.1 | 81 | 2 | 1 | 4 | 11 |
| | Copy | 20 | 23 | 26 | 20 | 78 | 3 | 1 | 3 | 15 |
| | Verification | 4.8 | 6.7 | 8.8 | 6.1 | 74 | 4 | 1 | 2 | 19 |
| `postgres-local`: over 520 s, limit 239 s | Conversion | 107 | 122 | 122 | 49 | 54 | 7 | 2 | 0 | 38 |
| | Copy | 95 | 101 | 101 | 40 | 53 | 7 | 2 | 0 | 38 |
| | Verification | 46 | 53 | 53 | 24 | 56 | 8 | 2 | 0 | 34 |
| | Loss check | Unfinished | | | | 57 | 11 | 0 | 0 | 32 |

| The shards' pauses in the median cutover, ms | 50% | 90% | Last |
| --- | --- | --- | --- |
| 64 shards, to the remote site | 478 | 590 | 678 |
| 64 shards, back | 495 | 663 | 746 |
| `postgres-local`, to the remote site | 530 | 551 | 551 |
| `postgres-local`, back | 512 | 556 | 556 |

| Write p50; p99, in ms | Baseline | Expand | Dual-shape | Read-flip | Site-cutover | Contract |
| --- | --- | --- | --- | --- | --- | --- |
| 64 shards | 1.5; 3.8 | 2.5; 69 | 23; 145 | 9.8; 254 | 15; 672 | |
| `postgres-local` | 1.3; 3.0 | 1.5; 63 | 2.6; 565 | 2.5; 289 | 16; 729 | 15; 189 |

With 64 shards the machine computes, and the tails are short. In `postgres-local` a third of the cores are idle. During its conversion, 12 of the applications' sessions waited for `WALWrite` on average, and 135 requests queued in the pools.
That write p99 of 565 ms is far above the 10 to 84 ms of c8f36f8b's windows. The gate `lossless` later stayed closed for 270 s, where that commit's contract took 145 s. Neither difference was investigated.

## What stands in the way

- **64 shards:** about 300 ms of CPU time per shard, or 600 ms of 32 cores, with no part above a quarter. The largest is the restart of both streams.
  Only a filter at the publisher would avoid it, and that was [rejected as unsafe](postgres-standby-write-reaches-primary.md).
- **Four busy shards:** the way back needs 150 ms for the link alone, and about 2 s of CPU time per shard for exits and cold backends. On the half of the cores that the steady load leaves, that is over 250 ms by itself.

## A queue before the pause

On separate machines, a cutover began while a shard's clients still had the backlog of a power loss, and writes took 2,888 ms. Each router now samples the oldest wait in each of its pools.
A wait of over 100 ms in all samples of a second holds the gate `route` for 5 s. One sample is not enough, because each cutover's own queue would then hold its rollback.
A queue inside the clients is invisible to PgBouncer, and the 5 s are a guess at its length.

## Faults that exceed 2 s

| Fault | State |
| --- | --- |
| The leader is cut off from the databases inside a cutover | The first probe now starts 200 ms sooner. Eight cases of `PostgresRouteFaultsIT` paused for 1,561 to 1,792 ms, without a link, and two that followed the decision for 258 ms at most. Earlier cases took 2.0 to 2.5 s |
| A PgBouncer restarts while the primary is remote | Open. PgBouncer opens one connection per pool at a time, and a front pool leads to one link pool |
| A PgBouncer's only router is frozen | Open. Only a console command ends `PAUSE`. A second router is the remedy |

The cut-off cases first took 5 to 22 s. The test's proxy reads `/proc/net/tcp` for each new connection, which took 0.2 s beside 16,000 sockets of other work, so the voters' probes probably timed out too. The figures above are from an empty network namespace.
In one such run a stream never reconnected. The proxy recognized a process by its client ports alone, which another process can share, and it now compares both ports. That cause is inferred, because the server's log was gone.

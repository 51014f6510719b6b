# Performance of 0.1.0

The measurements and targets of the first release. Its pause window was shorter than [today's](../docs/performance.md).

## Targets

twoshape migrates under Dovetail's full load (60,000 writes/s and 250,000 reads/s) with no violation and no failed request, but misses most of
its speed targets at that load. Each figure is the worst of three runs, unless noted.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| Worst write pause, `postgres-match` | 40 ms | 46 ms on a busy host; 39 and 33 ms in the other runs | Missed |
| The same, `dovetail-local` | 100 ms | 199 ms; 138 ms in a first switch | Missed |
| The same, `dovetail` (two runs) | 250 ms | 384 ms | Missed |
| The same, with one node; three nodes failing in the switch (one run per scenario) | 1; 2 s | 0.70; 0.72 s | Met |
| The same, 1,000 machines with faults (one run) | 2 s | 39 s; 2.1 s apart from failed network links | Missed |
| Migration time, `postgres-match` | Half of PostgreSQL's | 43% | Met |
| The same, `dovetail-local` | 50 s | 56 s; 49 and 48 s in the other runs | Missed |
| The same, `dovetail` (two runs) | 120 s | 93 s | Met, on larger machines than specified |
| Write; read p99 before the migration, `dovetail-local` | 8; 3 ms | 16; 11 ms | Missed |
| Write p99 in the worst window | 2x the p99 before | 2.7x in `postgres-match`; 5.8x in `dovetail`; 10x in `dovetail-local` | Missed |
| Replication lag | 500 ms | 41 ms in `postgres-match`; 180 ms in `dovetail`; 133 ms in `dovetail-local` | Met |
| Store CPU, both sites, full load | 12 cores | 14.4 cores | Missed |
| Node memory, `dovetail-local` | 4 GiB | 3.0 GiB | Met |

## Method and hardware

Figures come from `./twoshape bench` with default settings: fsync on, three replicas at each site, verification and the reverse
stream on, and every answer checked. Load is open-loop and timed from the intended send, retries included. The *write pause* of a switch is the
slowest write that overlaps it. *Migration time* runs from expand to cutover, plus contract and purge. [Scenarios](../docs/reference/scenarios.md) describes
the workloads. A shard's lag counts once its first copy, and the changes made during that copy, have arrived. Each table names the commit that it was measured at.
For these figures, the generator ran a garbage collection that was nearly due before it asked for a switch, which it no longer does: that collection stops all 400 app servers at once.

| Name | Hardware |
| --- | --- |
| One machine | An otherwise idle 32-core AMD EPYC virtual machine with 125 GiB. The link is emulated in the transport |
| Separate machines | AMD EPYC virtual machines with 4 GiB per core. Their traffic passes through tunnels that cost about 13 µs of their own CPU per packet, and their speed varies by up to 2x |

## Roofline

| Unit | Floor | Measured |
| --- | --- | --- |
| Read | One round trip to the leader and one to a follower; no fsync. Requests rarely share a packet, and a C echo server with the same connections needs 9-14 µs per request, and its client 9-15 | Per request, reads and writes together: about 17 µs on the I/O threads, 12 µs on the protocol loops and 24 µs in the generator |
| Write | As a read, plus one fsync on a majority (0.3-0.5 ms, shared). 400 bytes in each of six logs and once on the link: 144 MB/s and 24 MB/s at full load | A further 5 µs per replica in the storage engine, flush and compaction included |
| Migrated row | Six writes of about 420 bytes: three backfills and three copies. Purge deletes files. At the disk's 1.1-1.3 GB/s, 10 million rows need 21 s. 223-256 bytes on the link, so 50 million rows need 45-51 s at 2 Gbit/s | 19 µs of CPU over all replicas: backfill and verification 10, copy 9 |
| Switch | Two link round trips and the local commits: 64 ms at 30 ms, in simulation with no CPU time | 94-113 ms at the median at the full load: 60 ms on the link, and four commits of 2-12 ms |

The bottlenecks behind the missed targets:

- **CPU, on one machine.** Requests take 17 to 23 of the 32 cores, depending on the host, and about 9 of them in the kernel's socket code. During backfill, threads wait for cores
  although the scheduler leaves five or six idle. The generator's send delay is then about half of the p99.
- **Disk, on one machine.** Twelve nodes share one virtual disk, and write 840-920 MB/s during backfill. Its mean flush time is then 0.3-1 ms instead of 0.1, and up to 9 ms in one second.
- **Hops.** A read passes six thread hand-offs, and at full load each loop polls only every 0.6 ms. Polling more often costs 2 cores and does not lower the p99.
- **The switch** has 60 ms on the link and four commits, so it follows the write latency. The target then drains its backlog with about a quarter of its capacity.

## One machine

Each cell lists three runs (`--seed 1`, `2` and `3`).

`./twoshape bench scenarios/dovetail-local.yaml` runs the full load: 57-59 million checked operations per run, with no violation and no failed request. `baseline`, the
[first complete version](baseline.md), is saturated at that load, so it ran only the 30 s before the migration, with `--threads 10` and its own nine
nodes per site. Its latency is mostly its generator's send delay (p99 1.6-2.5 s). Its column comes from an earlier series on the same machine type, so the two columns did not alternate.

| `dovetail-local` | `baseline` | 1158094 |
| --- | --- | --- |
| Write pause, first switch | | 138, 113, 102 ms |
| Write pause, worst of 21 | | 199, 180, 144 ms |
| Write pause, median | | 110, 113, 94 ms |
| Migration time | | 48.5, 55.9, 47.8 s |
| Of that, backfill and the site copy | | 41.9, 47.2, 40.8 s |
| Of that, purge | | 5.6, 7.0, 5.8 s |
| Write p50 before the migration | 143, 975, 1,360 ms | 6.8, 6.6, 6.9 ms |
| Write p99 before the migration | 791, 2,310, 2,277 ms | 15.6, 15.7, 14.3 ms |
| Write p50 during backfill | | 21, 27, 19 ms |
| Write p99, worst window | | 137, 158, 102 ms |
| Read p50 before the migration | 123, 918, 1,327 ms | 4.7, 4.6, 4.9 ms |
| Read p99 before the migration | 754, 2,245, 2,228 ms | 10.0, 11.3, 10.8 ms |
| Read p99, worst window | | 119, 145, 88 ms |
| Worst replication lag | | 126, 133, 113 ms |
| Store cores before the migration, with site B idle | 10.3, 10.5, 10.5 | 12.8, 12.5, 13.0 |
| Store cores with both sites streaming, before contract | | 14.1, 14.1, 14.4 |
| Store cores during backfill | | 17.8, 17.2, 18.2 |
| Generator cores before the migration | 8.6, 10.6, 10.6 | 8.3, 8.2, 8.4 |
| Peak node memory, of 4,096 MiB | 2,535, 2,471, 2,454 MiB | 3,054, 3,058, 2,995 MiB |
| Initial load of 10 million rows | 41, 46, 48 s | 24, 25, 23 s |
| Time that the virtual CPUs waited for the host, summed | | 107, 134, 20 s |

The host's speed [varies by about a quarter](background-pacing.md#the-same-code-on-another-host) within an hour, and these runs were at its slow end.
The first second of the warm-up has a write p99 of 0.6-0.8 s. The plot shows the first run, which has the median migration time. Its lag is each second's maximum,
and the peak is the 20 s lag drill.

![Latency, lag and phase during dovetail-local](images/timeline-local.svg)

## Against PostgreSQL

`taskset -c 0-11 ./twoshape bench scenarios/postgres-match.yaml` against a trigger-based migration with batched backfill and logical replication on
PostgreSQL 18.6 (eight backfill workers, two standbys per site, `max_wal_size` 4 GB, no physical purge). The three systems took turns on the same 12 cores
for three rounds. Every run passed its check.

| `postgres-match` | PostgreSQL | `baseline` | 1158094 |
| --- | --- | --- | --- |
| Write pause, first switch | 112, 184, 105 ms | 375, 605, 335 ms | 19, 40, 22 ms |
| Write pause, worst of 21 switches | | 375, 605, 335 ms | 39, 46, 33 ms |
| Write pause, median | | 40, 49, 43 ms | 14, 27, 21 ms |
| Migration time | 99.6, 105.0, 107.7 s | 47.6, 119.8, 73.9 s | 39.2, 45.3, 41.6 s |
| Of that, backfill and the site copy | 98.7, 103.9, 106.7 s | 23.3, 43.5, 32.4 s | 36.9, 41.5, 37.8 s |
| Of that, purge | | 20.5, 29.4, 36.0 s | 1.1, 1.7, 1.2 s |
| Write p50 before the migration | 1.9, 1.8, 2.4 ms | 1.8, 4.4, 2.8 ms | 3.0, 5.2, 4.5 ms |
| Write p99 before the migration | 33, 24, 40 ms | 3.8, 13, 10 ms | 4.7, 11, 11 ms |
| Write p99 during backfill | 18.7, 20.8, 29.7 s | 0.45, 22.4, 3.2 s | 11, 22, 17 ms |
| Write p99, worst window | | 6.0, 23.7, 12.0 s | 13, 23, 18 ms |
| Read p50 before the migration | 0.3, 0.3, 0.4 ms | 0.9, 2.1, 1.3 ms | 2.1, 3.2, 2.8 ms |
| Read p99 before the migration | 1.2, 0.9, 2.8 ms | 2.5, 9.9, 8.2 ms | 3.4, 6.9, 6.7 ms |
| Read p99 during backfill | 7.3, 8.6, 11 ms | 0.41, 22.5, 3.4 s | 7.2, 14, 11 ms |
| Read p99, worst window | | 6.4, 24.4, 13.2 s | 7.0, 15, 12 ms |
| Worst replication lag after the copy | 4.1, 6.0, 3.9 s | 1.1, 3.7, 2.9 s | 27, 32, 41 ms |
| Failed requests | | 0; 17,452; 21,270 | 0, 0, 0 |
| Store cores before the migration | | 2.9, 3.0, 3.0 | 2.4, 2.7, 2.6 |
| Store cores during backfill | | 9.8, 6.6, 8.6 | 5.8, 5.8, 5.9 |
| Peak node memory | | 2,713, 2,642, 2,564 MiB | 2,641, 2,618, 2,593 MiB |
| Time that the virtual CPUs waited for the host, summed | 8, 12, 103 s | 6, 160, 70 s | 0, 258, 137 s |

twoshape migrated in 39, 43 and 39% of PostgreSQL's time in the same round. That ratio [depends on the host](background-pacing.md#the-same-code-on-another-host):
PostgreSQL's writes fell behind here, and on another machine of the same type the ratio was 33 to 76%.
[Pacing](background-pacing.md) trades backfill speed for latency: the stores use about half of the 12 cores.
PostgreSQL reads faster, and both it and `baseline` have a lower median latency before the migration.
PostgreSQL switches once, and its pause is the longest gap between acknowledgements on four probe connections. `baseline`'s switches are 1 s apart, and the others' 2.5 s.

## Separate machines

All runs use TLS and a real 30 ms link. These machines process their network traffic on their own cores: at the full load, an echo server in C takes
2.3 cores on each of 12 machines, and its round trip has a p50 of 4-12 ms and a p99 of 14-30 ms.

### `dovetail`

Two runs at ce6a19d on 42 machines: 50 million rows, the full load, 2 Gbit/s for replication, and default settings except `link_emulation` for the lag drill.
Each site has 12 store nodes, each pinned to 4 cores of a **6-core** machine. So the nodes have 48 cores per site, and their machines 72. The six control
machines have 1 core, and the 12 generators 4. Neither run had a violation or a failed request.

| Figure | Target | Run 1 | Run 2 |
| --- | --- | --- | --- |
| Migration time | 120 s: met | 93.0 s | 91.2 s |
| Of that, backfill and copy; purge | | 86; 2.5 s | 85; 2.8 s |
| Write pause of 21 switches: first, median, worst | 250 ms: missed by one switch | 178, 155, 178 ms | 384, 162, 384 ms |
| Slowest epoch change, apart from the read flip's verification | 1 s: met | 0.35 s | 0.3 s |
| Write p50 / p99 before the migration | | 25 / 47 ms | 24 / 45 ms |
| Write p99 during backfill | | 81 ms | 78 ms |
| Write p99, worst window without a switch | 2x: missed | 270 ms | 194 ms |
| Worst replication lag | 500 ms: met | 142 ms | 180 ms |
| Peak node memory, of 4,096 MiB | | 3,229 MiB | 3,221 MiB |

The worst window follows expand, and is mostly the generators' send delay. The pause of 384 ms was not traced.

The write p99 stays under 50 ms up to 80-100% of the load; the goal is 200%. After run 2, for 7 s each, it was 45, 58 and 70 ms at 80, 100 and 125%.

**On 4-core machines, which have 48 cores per site in all, no run has completed.** At 607f6fe they served the full load, but backfill took 251 s, and the `saturation`
gate then held the cutover back. Later commits were not tried there.

![Latency, lag and phase during run 1](images/timeline.svg)

### 1,000 machines

**The run on 1,000 machines violated P5, the 2 s pause promise.** It lost no write and gave no wrong answer.

| | 66 machines | 66 machines, with faults | 1,000 machines, with faults |
| --- | --- | --- | --- |
| Commit | 51ffd36 | 51ffd36 | e9db2ed |
| Store machines; app servers; shards | 36; 24; 18 | 36; 24; 18 | 594; 400; 198 |
| Rows; share of the load | 3M; 6% | 3M; 6% | 50M; 100% |
| Write p50 / p99 before the migration | 7 / 19 ms | 7 / 19 ms | 8 / 27 ms |
| Write p99, worst window without a switch | 32 ms | 30 ms | 1,532 ms, after expand |
| Migration time, with no cap on the link | 13.9 s | 13.1 s | 36.2 s |
| Slowest epoch change | 258 ms | 378 ms | 559 ms |
| Write pause: median, worst | 99, 130 ms | 105, 419 ms | 2,129, 39,137 ms |
| Requests not served | 0 | 0 | 13,822 of 45.4M |
| Check of the whole history | Passed | Passed | 585 writes violated P5; the other promises passed |

Store machines had 2 cores, or 3 to 4 in each site's five busiest replica sets, and app servers 1. In every run, 5% of the app servers were suspended for 35 s across
contract, and all of them were refused. The faults were two 3 s freezes of the control leader inside a switch, and a power loss of two, or four, shard leaders between switches.

The checker kept 240 of the 585 long pauses:

- 236 involve three machines whose network links had failed, although no such fault was injected. Two app servers could not reach parts of site B, and about a fifth
  of the app servers could not reach one shard leader there. That version had no relaying. The longest of these writes
  was still waiting when its app server was suspended.
- Four, of 2.0-2.1 s, are on a shard that changed its leader three times in the last switch, while its restarted leader ran the start-up rehearsal.

Both causes have since been addressed, but **the run has not been repeated**. In simulation, a client that loses its link to a leader writes again
after 277 ms through a relay, or after 325-617 ms inside a switch.

In the first nine switches, before any injected fault, the median app server's slowest write took 240 ms.

![Pause, epoch change and migration time by machine count](images/scale.svg)

In simulation, where tasks take no CPU time, control traffic grows with nodes plus shards:

| Store nodes; shards | Messages per idle second | Per epoch change | Per switch | Pause |
| --- | --- | --- | --- | --- |
| 10; 64 | 40 | 20 | 141 | 64 ms |
| 100; 512 | 400 | 200 | 1,209 | 65 ms |
| 1,000; 4,096 | 4,000 | 2,000 | 8,215 | 65 ms |

### One shard at real size

One run each, on six machines with under 5 GiB of usable memory, at 1/64 of the load. The 31 million rows take 10-13 GB.
Each completed run also rebuilt a wiped leader, and had no violation and no failed request.

| Commit; cores; `memory_mib` | Rows | Backfill + copy | Verification | Purge | Migration | Per row | Pause | Rebuild |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ce6a19d; 3; 4096 | 3 million | 17 + 17 s | 7 s | 0.7 s | 43 s | 14.4 µs | 133 ms | 16 s |
| | 31 million | 286 + 204 s | 154 s | 2.1 s | 648 s | 20.9 µs: 1.45x | 211 ms | 149 s |
| e0e2ac6; 2; 2048 | 3 million | 65 + 56 s | 26 s | 0.9 s | 150 s | 49.9 µs | 155 ms | 40 s |
| | 31 million | | | | **Did not finish** | | | |

In the last run, the leader's heap filled during the site copy. A full collection then caused an election, which restarted the copy.
[Capacity](../docs/capacity.md) projects these figures to 2 billion rows.

### Soak

One hour in dual-shape at 1158094, with 14 nodes on one 6-core machine, which selects the serial collector. It had 45 faults,
and no violation or failed request in 38.7 million operations. Cells give the median over store nodes, or over 10 s windows.

| Minutes | Resident MiB | Live heap MiB | Descriptors | Disk MiB | Write p50 / p99 | CPU taken by the host, cores |
| --- | --- | --- | --- | --- | --- | --- |
| 0-10 | 296 | 56 | 274 | 355 | 4 / 11 ms | 0.01 |
| 10-20 | 329 | 74 | 280 | 602 | 5 / 20 ms | 0.05 |
| 20-30 | 344 | 88 | 279 | 611 | 5 / 16 ms | 0.01 |
| 30-40 | 318 | 74 | 278 | 614 | 6 / 21 ms | 0.05 |
| 40-50 | 306 | 74 | 278 | 616 | 6 / 20 ms | 0.04 |
| 50-60 | 352 | 76 | 276 | 606 | 10 / 34 ms | 0.18 |

After ten minutes, memory, descriptors and disk are flat; the peak was 525 of 1,024 MiB. Three nodes that never restarted still gained 9 to 18 MiB of live heap in the last 40 minutes, of which
the sessions of replaced clients explain about 3. **Latency rose in the last ten minutes**, when the host was busier. Three windows had a write of over 1 s, the slowest 1.4 s.

## Under faults

These runs are at 1158094, one each. None had a violation or a failed request. The first three have 12 nodes, a 30 ms link and 5,000 requests/s, and shared the machine
with work on its other cores. Pauses are in ms, over the switches with a fault proven inside the seal. The target is 1 s with one failing node, and 2 s with any minority.

| Scenario | Cores | Switches with a fault inside | Median | p90 | Worst | Slowest write of the run |
| --- | --- | --- | --- | --- | --- | --- |
| `switch-faults`: one node fails | 12 | 219 | 213 | 425 | 658 | 770 |
| `switch-minority-faults`: three nodes fail | 12 | 59 | 398 | 558 | 715 | 1,696 |
| `rollback-faults`: 17 faults | 8 | 4 | | | 578 | 852 |
| `peak-faults`: a leader fails at the full load | 32 | 3 | | | 697 | 1,368 |

The write of 1,696 ms was in the first second of the warm-up. In `peak-faults`, a leader that froze or was killed outside a switch delayed writes by 537 and 268 ms. The write of 1,368 ms came as the killed node rejoined, probably because
it took back shards while its code was still interpreted.

**The pause bound needs enough CPU time.** Earlier commits [violated it](independent-audit.md) with pauses of 2.1 to 9 s, on machines that were overloaded before any fault.

Simulator seeds 1 to 100,000 pass. Three runs of the [independent audit](../testing/audit/README.md), with 2.3 million requests, 489 faults and 227 switches, found no violation.
The slowest write in a switch took 1.19 s. The third run set `switch_interval_ms` to 0, and so did not apply the bound to writes that met several switches; those took at most 1.21 s.

### Power loss

Six 2-core VMs each ran a control node and a store node, with TLS, a 30 ms link, `memory_mib: 512`, 1,500 writes/s and 2,500 reads/s. VM speeds vary by up to a factor of 2.
A power loss drops unsynced file data, but tears no block and does not test directory syncs. `pause_limit` was 2 min, since a site's loss is no minority fault.

| Commit | Rows | Faults fell in | Power losses: machine, site, both sites | Partitions | Acknowledged writes | Lost | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51ffd36 | 1 million | Throttled backfill, a series of 41 switches, throttled purge | 8, 6, 3 | 14 | 774,765 | 0 | 0 |
| b161e4c | 4 million | Backfill, a series of 21 switches, purge, audit | 1, 5, 4 | 0 | 521,272 | 0 | 0 |
| e9db2ed and 5c9d8ba in turn | 300,000 | The time after a cutover | 0, 6, 0 | 6 | 490,054 | 0 | 0 |

A primary site that lost power for 2 s served again 14-18 s after the loss, and once in 18 times after 23 s. Requests time out after 10 s, and 269,274 failed.
In a switch, a minority fault paused writes for up to 1.8 s, and a 4 s partition between the sites for 7.1 s. Outside switches, minority faults delayed writes by up to 3.1 s
until [a fix](fault-test-findings.md#a-rehearsal-starved-a-site-that-had-just-restarted) in 5c9d8ba, and by up to 0.6 s in three trials after it.

### 102 processes on one machine

`hundred-processes` at 5c9d8ba: 1 million rows, 21 switches and no injected fault. The nodes nearly saturate their 14 cores, so these runs show that the job completes,
not how fast it can be. Each row is one run.

| Requests/s | Generator threads | Result | Median pause | Worst pause | Migration | Expand | Other phase changes, except switches |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6,200 | 1 | P5 violated: the generator fell behind | 86 s | 86 s | 27.6 s | 3.9 s | 0.2-3.0 s |
| 6,200 | 6 | No violation | 567 ms | 1,706 ms | 35.8 s | 5.7 s | 0.3-2.1 s |
| 1,550 | 6 | No violation | 410 ms | 860 ms | 32.8 s | 4.2 s | 0.2-1.3 s |

## Commands and interfaces

`testing/benchmarks/time-commands --rows 2000000 --seconds 3`, with three nodes per site on a 32-core virtual machine. Ranges cover three runs and include start-up.
The rows at d0a3355 are from a slower host.

| Operation | Commit | Measured | Goal |
| --- | --- | --- | --- |
| `import`: generated, into a new cluster; JSON Lines; CSV (thousand rows/s) | fd098f6 | 217-241; 253-274; 253-270 | 500: [missed](bulk-commands.md#fourth-attempt) |
| `import`: generated, into warm nodes (thousand rows/s) | fd098f6 | 317-357 | 500: missed |
| `export`: JSON Lines; CSV (thousand rows/s) | d0a3355 | 697-754; 787-809 | |
| `migrate advance --to site-cutover`, without load | d0a3355 | 5.5-5.9 s | |
| `migrate verify` | d0a3355 | 1.5-1.6 s | |
| `check` of 4.4 million operations (million/s) | d0a3355 | 1.09-1.38 | 1: met |
| `check` of 5 operations | d0a3355 | 1.1-1.3 s | |
| HTTP GET through one node, 256 connections (thousand/s; status and body form checked, not values) | d0a3355 | 53-72 | 50: met |
| HTTP PATCH, likewise, with 1 million rows | a844321 | 57-61; 28-50 on the slower host | 50: met, except there |
| Blocking Java client: 1; 256 threads (thousand operations/s) | d0a3355 | 0.9-1.4; 43-61 | |
| Node restart until ready; `cluster start` | d0a3355 | 3.2-3.5; 4.1-8.6 s | |
| `migrate status` | d0a3355 | 0.88-0.94 s | 1 s: met |

Import is limited by each node's event loop, which takes about 1.9 µs per row, mostly in cache misses. Start-up and a file's validation add 2.4 s.

YCSB workloads A and F, with the data-integrity check, ran 219,897 operations through a cutover and its rollback with no error.

# Why background work delays requests, and how it is paced

## Problem

At the full load on one 32-core machine, write p50 rose from 5 ms to 45-100 ms during backfill, and p99 from 10 to 250 ms.
The goals were a p99 within twice its earlier level, and 45 s for the backfill, copy and verification of 10 million rows.
On separate machines, the node that led the hottest key ended its copies up to 47 s after the others.

The host's speed drifts by more than most of the effects below. So the options were switched every 3 s **inside one run**, twice each,
and cells give the range of the per-second write p50 / p99 in ms. Each table is one run.

## The disk was not the main cause

A C program ran twelve logs of 12 MB/s beside twelve bulk writers, for 1.8 s per row.

| Bulk work, 470 MB/s unless noted | Log fsync p50 / p99, ms | Writers' cores |
| --- | --- | --- |
| None | 0.4 / 1.5 | |
| New files, `fdatasync` every 2 MiB; the first case to allocate page cache | 2.2 / 13 | 2.1 |
| Old files, `fdatasync` every 2 MiB | 1.3 / 6.2 | 0.2 |
| New files, `fdatasync` every 256 KiB | 1.3 / 4.6 | 0.7 |
| New files, `sync_file_range` every 256 KiB; 1 MiB | 1.3 / 5.1; 1.5 / 6.1 | 0.6; 0.4 |
| Old files, `sync_file_range` every 256 KiB | 1.0 / 2.8 | 0.6 |
| New files, `O_DIRECT`, 256 KiB | 1.3 / 5.0 | 0.4 |
| Unpaced, 1,315 MB/s | 16 / 32 | 1.4 |
| Truncation by 256 KiB; 2 MiB; 16 MiB | 1.2 / 9; 0.9 / 3.7; 0.9 / 25 | |

Only saturation matters much. In the cluster, a probe's fsync took 3-4 ms while requests took 150 ms, and reads, which need no fsync, were nearly as slow as writes.
So the write method is unchanged. Collections stopped a primary node for about 1% of the time. Steps and transfers took about 4% of its event loop.

## The cause: waiting for a core while cores are idle

The threads' `schedstat` showed about 22 threads waiting in run queues during backfill, against 5 before it, while idle time never fell below 4.6 cores.
Two generator loops could share one core for seconds, each running 49% and waiting 51% of the time. Their send delay then was the whole p99.
This fits Linux's rule of not searching for an idle core above about 85% utilization, but we did not trace the kernel.
Requests take 21 cores. Background work took 7 more at its peak, since the standby's relay was unpaced.

| 85% of the load, 0.4 threads per node; 10 / 22 before the migration | Write p50 / p99 |
| --- | --- |
| Sleep after every 40 ms | 27-49 / 105-150 |
| Sleep after every 0.5 ms | 41-66 / 168-492 |
| And `SCHED_IDLE` | 27-91 / 185-954 |
| 0.7; 0.2; 0.05 threads | 65-110 / 426-627; 30-37 / 104-201; 16-31 / 48-586 |

**Short slices were the second wrong guess.** They also cost 8% of a rewrite's CPU time. Slices are now 4 ms, which was not compared with longer ones.

| The same, with disjoint cores for the generator's loops; 8 / 19 before | Write p50 / p99 |
| --- | --- |
| 0.5 ms slices | 27-58 / 113-178 |
| 40 ms slices | 30-50 / 112-313 |
| `SCHED_BATCH` | 34-46 / 135-299 |
| `SCHED_IDLE` | 23-58 / 69-232 |
| Background and compiler threads confined to 4 cores | 24-53 / 105-237 |
| **And a core for each generator loop and primary event loop** | **12-18 / 36-90** |

So `pin_threads` divides the whole machine. Its layout is symmetric, because the sites swap roles: a site's I/O threads also use the cores of the other site's loops.
A node pins after its warm-up, which needs every core. It is off by default, since two clusters on one machine would choose the same cores.

| `pin_threads`, full load; 6 / 13-15 before (two runs) | Write p50 / p99 | Background cores used |
| --- | --- | --- |
| Pinning removed | 30-38 / 89-172 | 4.5 |
| Background on 4 cores | 10-16 / 25-100 | 3.7 |
| Second run: on 4 cores | 11-22 / 24-62 | 3.6 |
| On all 9 shared cores | 21-33 / 50-78 | 5.0 |
| `SCHED_IDLE`, also on the generator's cores | 11-14 / 29-123 | 3.2 |
| `SCHED_IDLE`, on every core | 13-16 / 28-79 | 3.5 |

- **At about equal background CPU, pinning lowers p50 by a quarter and p99 by 40%**, comparing two runs. The rest of the gain in the first rows comes from doing less work.
  On another machine, at a lower background rate and before the fix below, pinned and unpinned runs were alike.
- `SCHED_IDLE` gained no throughput from the extra cores, and one safepoint waited 111 ms. The option `twoshape.idlePriority` is removed; it was last in 4472aac.
- The first layout put a generator loop on the core that takes the disk's interrupts, and saturated it. The first and last cores are now shared ones.
- With 4 cores, a whole backfill of 10 million rows had 14 / 50 ms, but took 67 s. Afterwards, with the stream on and no background work, latency was 13 / 31 ms against 6 / 14 before.
  **So the stream and the two shapes alone double the p99 here, and no pacing meets that goal.** We chose migration time, and gave background work 6 cores.
  The first run with 6 took 74 s for 8 million rows, on a host so slow that the load had fallen behind before the migration began.

## The copy

| Change | Reason | Gain |
| --- | --- | --- |
| The standby's leader forwards chunks as they arrive | It exported each shard twice more, unpaced. That was 20% of its copy threads' time, and 192 of 840 s for a shard of real size. | Not timed alone. Followers now decompress too, which about cancels the CPU gain |
| The sender spaces its chunks by the node's share | The standby has no requests, so it cannot pace itself. | Not timed alone |
| Zstandard level -1 while that limit, not the link, sets the rate | Zstandard was 28% of the standby's copy time, and 66% of the sender's. | 16% and 58%; 10.9 to 8.9 µs per row between two runs; about 15% more bytes |
| A node rewrites the shards that it leads first | Their copies waited behind the other two thirds, on the slowest node too. | Not timed alone |

A forwarding transfer that waits for its next chunk must not count against the node's budget of 16 chunks: with many copies, each could hold the slot that its sibling needs.
Backfill progress is now the mean over a shard's replicas, since the leaders alone would show 100% after a third of the time.

The first rate assumed that rewrites run beside the copy. A node with one large shard then copied at 12 MB/s with nothing else to do, and its migration took 148 s instead of 110 s.
A copy now gets the whole share when no step runs.

Background work still costs about 19 µs per row, so **that did not fall**: [companion files](../docs/internals/storage-engine.md#column-group-files) added work meanwhile.
A quarter of the standby's copy time is the first touch of page-cache memory, which this virtual machine returns to its host when it is free.
Not built: relaying run files unchanged, which would send replaced rows and indexes over the link, and hashing during the rewrite, which would not read back what was stored.

## The governor

It took the mean latency and had three levels. It now takes each 100 ms interval's p99, and its increase fades toward the limit. At the full load it stays near its minimum,
so the minimum sets the migration time. That follows from the node's share of the cores. Minimums of 0.22 and 0.33 threads per core were too slow, on one machine and on 2-core machines.
It is now half a thread per core, up to one thread. The two feedback signals were not compared by themselves.

## Result

On an otherwise idle machine, one unpinned run at 4f85857 backfilled, copied and verified 4 million rows in 21 s at the full load, with a write p50 / p99 of 13-20 / 30-55 ms.
For 7 s of it, that machine's disk was saturated: log fsyncs took 54 ms at p90, and write p50 was 60-165 ms. The cause of that interval was not traced.
The goal for the p99 is missed. `dovetail-local` runs unpinned, since that is the default.

## The price in `postgres-match`

With 12 nodes on 12 cores, this governor slowed the migration from 16 s to 22-47 s, and halved the write p99 in backfill. A minimum of 0.8 instead of 0.5 threads was then tried in
two alternating rounds on a busy machine, without contract: 37 and 31 s against 40 and 36 s, and a worst write p99 of 48 and 33 ms against 19 and 22. That gain did not justify the change.

## The same code on another host

The governor was left unchanged. On another virtual machine of the same type, `postgres-match` backfilled in 22 s with a worst write p99 of 2.5 times the one before, which is the closest that any setting came to both targets.
`dovetail-local` backfilled in 48 s as the machine's first run, and in 37 and 41 s later. The stores took 10.1 to 13.0 cores for the same load within one hour, and two commits that alternated differed by 0.1 core.
So the host decides more than the pacing does.

Five to six cores still stay idle while over 20 threads wait. The guest kernel has a boot option named `sched_vcpu_pack=15`, and 15% of 32 cores is 4.8. We did not test that connection.
A profile of backfill was as flat as before: the largest items are the kernel's sockets (about 70% of the I/O threads and half of the generator) and row lookups (17% of the event loops).

Three runs of ce6a19d on the earlier machine had migrated in 57, 83 and 74 s, with worst pauses of 119, 203 and 117 ms, always in the first switch. There the disk's flush time rose to 14 ms during backfill, and write latency followed it.
The later series was on another machine, so its shorter migrations are not a gain of the code.

`postgres-match` shows the same drift. At ce6a19d it migrated in 22, 28 and 47 s against PostgreSQL's 67, 59 and 62 s, with worst pauses of 26, 20 and 35 ms. On the second machine, the 22 s backfill above became 37 to 42 s
two hours later, and PostgreSQL took 100 to 108 s. The commits in between were not alternated on this scenario, so a regression is not excluded. At `dovetail-local`, the stores took 11.9 and 12.1 cores with both sites
streaming at d0a3355, in `load-only`, and 14.1 to 14.4 in the later series.

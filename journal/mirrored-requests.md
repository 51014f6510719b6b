# Mirrored requests

## Problem

In 0.1.0, a cutover to a standby that had restarted with an empty page cache passed every gate, and then 548,392 requests failed in about 50 s.
Its nodes made 4,000 disk reads a second on disks that do over 30,000.

"Cold-target machines" below are 3 store machines of 6 cores per site and 3 generators, at 77,500 requests/s and a 30 ms link. Their traffic passes through a tunnel
on their own cores, and processors differ by up to 2x. "One machine" is a local cluster on a virtual machine of 8 cores, whose host was sometimes busy.

## Causes of the collapse

These come from reading the code. The collapse was not run again, and the fixes were measured only together.

| Cause | Change |
| --- | --- |
| A shard began to prefetch only after 17 reads had blocked the loop, and forgot that verdict every 2 s | Each lookup asks whether its index, descriptor and pages are in memory |
| A mapped read that missed took a major fault on the loop. With these machines' read-ahead of 8 MiB, one fault can read that much | A mapping is read only where `mincore` finds the page |
| A follower with full memtables flushed them on its loop | Its committed commands wait in the log |
| The whole load arrived at once | Mirroring raises it in steps |

A cold node now reaches 23,000 reads/s, and then 225 MB/s, where its read latency rises from 0.2 to 2 ms. It has loaded its hot rows after about 15 s.

`preadv2` with `RWF_NOWAIT` was not built: it needs a raw descriptor and support from the file system, and it would give up mapped reads. A bitmap of pages that were once
resident would save the system call, but is wrong after an eviction. The cost of `mincore` was not measured alone.

An instrumented simulator, in 25 seeds, found three disk accesses left on a running node's loop: the manifest of a replica that opens, the directory of a new node at its first map,
and the repeated lookup after a prefetch. That one does not check again, so that a request whose rows exceed a cache still ends.

## Design

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Who raises the share | Each client, by rate. A light one is at 100% at once | The control leader, by share: about 0.5 s per step, however light the load |
| How mirroring ends | A lease of 1 s | A stop message alone: a dead leader would leave it on |
| How a write is not applied | The real handler runs against a closed `LeaderLog` | A separate evaluator would leave the real one uncompiled |
| The change of control leader | The gate counts as passed once the voters move | A second proof: 2 s more, while the voters are away |
| A replica that is about to lead | Its leader mirrors, within a window of 96 KB | Clients would need a second route per shard |

What went wrong first:

- **The seal came while clients still mirrored.** On one machine, mirroring left a backlog of up to 300 ms in the cutover's window. It now ends 0.5 s earlier; 150 ms was too little.
- **The audit never got a cutover in 120 s.** Its deliberately stale epochs were refused at the target and counted as failures, and under faults that move from client to client
  no second was clean for 90% of them. The target now ignores the epoch, and after 15 s each client's own clean second counts.
- **A stall of 0.5 s looked like an idle cluster,** which opens the gate. A scripted test found it.
- **The first cutover was decided at the source in 6 of 12 runs,** 35 ms slower, because of one high lag sample. The preflight now takes up to five.

## Results

| Run on the cold-target machines | Gate | Slowest write | Slowest read | Failed requests |
| --- | --- | --- | --- | --- |
| First version, page cache dropped again 5 s before the command; until 0.5 s after the cutover | 14.0 s | 259 ms | 669 ms | 0 |
| The same without the rehearsal | 16.0 s | 202 ms | 563 ms | 0 |
| `cold-target`, until 60 s after; its control window had 145 ms | 4 s | 180 ms | 181 ms | 0 |
| The same with the page cache dropped again; control window 80 ms | 5 s | 410 ms | 454 ms | 0 |
| The same, and the gate waits for the cache; control window 102 ms | 10 s | 173 ms | 244 ms | 0 |

Each row is one run, of a different build. In the fourth, the target answered in time at 25,000 disk reads a second, so the gate opened with no capacity to spare.
It now also waits until under a tenth of the copies need the disk.

One `dovetail` run, before that last change, had a first pause of 198 ms, a median of 188 and a worst of 737, against 143 and 208 in its control windows. No request failed, and it was ended at contract.
Five pauses were over 400 ms, with ordinary timelines. Mirroring had overloaded generators: in the seconds before, their send delay was 100-200 ms, and a write took up to 1.07 s.
Rollbacks took that for an overloaded source, and skipped the gate. Now that overload must last 0.8 s, and the gate opens 2 s late if any client was failing. The run was not repeated.

On one 32-core machine at the full load, write p50 was 37-122 ms while a cutover's command ran, and pauses toward the clients' site were 431-768 ms. So a client now halves its rate when its real requests
slow down, and the gate accepts that partial rate. The gain is not isolated. With a floor of a quarter of the load, the `saturation` gate let no cutover start in two runs, one with 9% of the CPU time stolen.
Without the floor, at 85% of the load, one run had pauses of 173 and 175 ms toward the clients' site and 82-357 ms away from it. That run failed: 159 writes timed out in the backlog of its cold start.
`cold-target` was not run again, and a throttled client warms a target more slowly.

A restarted replica is verified again, which reads its rows back into the page cache. So `cold-target` itself has cold code and warm pages.

A primary node that returned after a power loss took its shards back with a slowest write of 217 ms. Its verification before that cost up to 544 ms, on a survivor that led 11 of 16 shards.

With 240 KB rows on one machine, cutovers passed at 420 and 1,680 requests/s. At 4,200 none started, but `replication-lag`, `quorum` and `saturation` closed first.
The 36 overloaded machines were not run again. `MirrorScheduleTest` covers an overload that only clients see.

After 15 s at ten times the load on one machine, latency fell steadily, and was normal 6 to 13 s later in three runs, with no failed request. The backlog was in the generator.

## The rehearsal stays

The expectation was that mirroring would replace the start-up rehearsal. It does not: it warms neither the seal, the handover and the reversed stream, nor the source for expand and backfill.
One machine, 46,500 requests/s, a 30 ms link, mirroring on. Each cell has one run per machine, and the variants rotated on each.

| Rehearsal | First pause, ms | Median pause | Write p99 of the worst second, expand to read flip |
| --- | --- | --- | --- |
| None | 169, 274, 319, 137 | 74, 78, 253, 60 | 319, 498, 1,196, 410 |
| 100 requests, which only loads classes | 100, no run, 110, 245 | 82, no run, 71, 80 | 255, no run, 266, 840 |
| Whole | 66, 66, 54, 138 | 66, 62, 54, 70 | 115, 114, 104, 189 |
| None, but with its compiler flags (a later series) | 142, 124, 519, 285 | 76, 75, 223, 186 | 256, 514, 602, 655 |

At 11,400 requests/s without a link, first pauses were 76-127 ms with none, 40-82 with 100 requests, and 27-85 with the whole.
With mirroring and the whole rehearsal, a trace of one first cutover shows no class load and one deoptimized method.
The 5,000-row sample in verification, which warmed the standby's translator, is deleted: mirrored writes do that.

## The release of held requests

The first cold cutovers answered writes within 260 ms, but reads only after 560-670 ms. Released calls ran 64 per loop iteration, and new requests ran in between. Batches now double, up to 1,024.
On warm machines that changed little: the slowest read was 22-41 ms above the slowest write, against 13-76 ms on another set of machines.

## Toward the clients' site

Deciding at the target gains less in this direction. On one machine, in the three quietest runs, the median pause was 54 ms toward the remote site and 70 ms back.

Toward the remote site, clients learn of the seal at once, and requests reach the target at the normal rate. On the way back they learn of it a round trip later, just as the seal reaches
the target. For the next 30 ms, every request in flight is refused and sent again beside the new ones. So clients and target carry twice the load during the drain's commit, the decision and the handover.
The timelines agree: the last shard opens 51-84 ms after the seal commits, against 46-67 ms. The busier the machine, the longer that backlog takes, and at the full load it can use up the 30 ms gained.

**Tried, without a gain:** sending a refused read again only after half its round trip, which moves four fifths of the burst behind those commits. At 62,000 requests/s on three machines, the median
of ten such cutovers was 136, 81 and 70 ms before, and 310, 90 and 68 ms with it. It was five lines in `ShardRouter.onReply`, and was not committed. The target's nodes now [notify clients of the seal](cutover-backlog.md).

# What broke on separate machines

## Method

Virtual machines (AMD EPYC, 4 GiB per core) with TLS and a real 30 ms link. Their traffic passes through a tunnel that runs on their
own cores: 3 ms per round trip, and 1.2 of 4 cores at 26,000 requests/s. Processors differ by up to 2x. Every figure is one run, so none
meets the rule of three alternating runs.

## Holding the load: 12 store machines of 4 cores per site

2 million rows, no migration, 12 s per rate. Cells are write p50 / p99 in ms.

| Build | 20% | 40% | 60% | 80% | 100% | 120% |
| --- | --- | --- | --- | --- | --- | --- |
| First, two nodes per machine | 16 / 67 | 27 / 96 | 52 / 340 | 352 / 10,224 | 4,129 / 12,386 | 5,702 / 10,748 |
| Frames paced by the round trip, fewer probes | 20 / 49 | 36 / 159 | 47 / 208 | 129 / 537 | 183 / 1,262 | 639 / 3,441 |
| The same, one node per machine | 15 / 63 | 33 / 146 | 131 / 979 | 381 / 10,224 | 4,555 / 18,350 | 11,207 / 17,826 |
| Two nodes, Shenandoah, pre-touched huge pages | 21 / 85 | 29 / 82 | 39 / 98 | 58 / 155 | 78 / 237 | 118 / 492 |

Raft's limit of 4,000 frames a second to each peer was tuned on loopback. `FlushPacer` sends two per measured round trip. Once latency
passed 200 ms, 400 clients also probed each slow leader every 25 ms. The two changes were measured only together.

**Wrong guess:** that Raft frames caused the 16 ms at 20% load. Pacing moved the collapse and did not lower that latency.

## Elections during file transfers

On 200 machines, most shards were copied and verified in a minute, and one was copied eight times. Each copy finished; then the standby
changed its leader during the relay, and the copy was discarded with the term. The 10 GB shard lost a four-minute copy to an election too.
Nothing logged leader changes or copies, which cost one run. Both are logged now.

The likely cause of the elections is two windows of 4 MB ahead of the heartbeats in one network queue. `CongestionWindow` limits that
queue to about 40 ms. `ReceivedCopy` outlives a term, and the primary waits for the old leader to return. Their separate gains were not measured.
A copy still started from zero if the primary's leader changed, until it could [resume](copy-resume.md).

## A shard larger than memory

The first run (3 million rows, 2-core machines) had a write p50 of 1.2 s during backfill, and a 4.5 s pause that violated P5. Disk reads
ran on the event loop. `RowPrefetcher` now moves them to a pool while reads are slow. With it, frame pacing and 4 cores, the p50 was 21 ms at
31 million rows. Those three changes were not measured apart.

The 31-million-row run needed two interventions:

- A follower took a snapshot during its backfill, held three copies of the rows, filled its 24 GiB disk and stopped. It was wiped, and that
  is the rebuild that was timed. Why it needed a snapshot is not known.
- That build lacked the two fixes above, so the standby's followers were restarted with a 3 s election timeout before the second relay.

## Other fixes

- Two nodes of one machine could hold a majority of a shard. Placement now separates hosts.
- A shared check needed every history file on every machine. `check split` gives each only its keys.
- The audit scanned a shard with one request at a time: 22,000 rows/s across the link, and 70,000 in four ranges on larger machines.

## Misses of the first series

| Machines | Load | Migration | Pause without a fault: median, worst | Expand | P5 |
| --- | --- | --- | --- | --- | --- |
| 40 | 40% | 494 s | 2,695, 6,369 ms | 1.7 s | Violated |
| 200 | 20% | 157 s | 226, 1,614 ms | 1.8 s | Passed |
| 1,000 | 100% | 97 s | 1,041, 7,111 ms | 3.2 s | Violated by 18,662 writes |

- **`dovetail` on 48 cores per site failed.** At the full load and 50 million rows, the machines were saturated by expand, and the
  run was stopped. At 40% load it completed, but 4% of the requests timed out, nearly all during backfill and purge. The cause is not established. Candidates
  are file ingestion that blocks the loop's writes, evicted index blocks, and prefetch hand-offs on saturated cores.
- With 454,000 unanswered writes in that history, the checker had finished 2 of 10 slices when the machines were released. Both
  showed long pauses and no wrong answer, and one had undecided rows.
- No tested load held a write p99 of 50 ms reliably. With 50 million rows, it was 33 ms at 12% load and 53 ms at 24%.
- The first switch and expand are several times slower than later ones. Cold code, and each client's handshakes with the new site, are the likely causes.
- **The run on 1,000 machines violated P5.** It kept every other promise. To fit the available cores, followers had one core and
  leaders three. That was a mistake: when shard 14's leader lost power, a follower was elected at once, ran at 0% idle under 3,000 requests/s,
  and writes took up to 10 s into the next switch. Every replica needs a leader's capacity.
- In the same run, writes took up to 7.1 s across switches 2 to 7 with no fault injected. The one example that the checker kept is on shard 89, whose
  logs were not collected. The cause is unknown. So is that of contract's 3.6 s, though one machine had lost its network links shortly before.
- Its later switches paused writes for 360 to 1,062 ms, against 65 ms in simulation. They were not traced.
- The power losses fell in the lag drill, not inside a seal. The 200-machine run had none, and so did not reveal the followers' size.

## The 1,000-machine run, analyzed later

These come from the run's report, which has per-second latencies and status samples. The run was not repeated.

- **The 7.1 s were mostly in the app servers.** Their send delay rose from 0.1 s to 3.3-4.8 s one second after the first switch, and stayed there for 9 s, while the seals took 0.3 to 0.7 s. The one example, on shard 89, was sent 1.5 s late.
  The likely cause is TLS handshakes, inferred from the code and not reproduced. A leader that holds a request is silent. After 200 ms a client suspected it and probed its followers, which is up to 396 new connections
  per app server, and 400 handshakes on each 1-core follower. A client now pings the leader first.
- **Expand's 3.2 s came before its epoch.** The status showed epoch 1 until the last 0.3 s. That interval is when the control leader, and then the slowest store node, load the plan's classes. The
  [rehearsal](first-cutover.md) now does that at start-up, which took expand from 1.0 s to 0.2 s on one machine.
- **Contract's 3.6 s were a gate.** Its epoch appeared in the last 0.5 s. The timing fits `shape-quiet`: the last old-shape requests waited 10 s at the overloaded shard 14, and the quiet period takes 10 s more.

## The control node's memory in the soak

The largest control node grew from 253 to 306 MiB in an hour. That build used ZGC. Two shorter soaks in dual-shape at 200 requests/s, with clients coming and going, ran with native memory tracking:

| Collector | Minutes | Resident memory | Committed heap | Code cache | Live heap, from minute 7 |
| --- | --- | --- | --- | --- | --- |
| ZGC, with the control leader frozen every 2 minutes | 2 to 27 | 215 to 457 MiB | 120 to 348 MiB | 17 to 18 MiB | 11.3 to 12.5 MiB |
| G1, today's default, without faults | 2 to 37 | 158 to 164 MiB | 68 to 64 MiB | 20 to 21 MiB | 9.6 to 9.4 MiB |

So it was no leak: ZGC expands the heap toward its limit. The extra live megabyte was the leader's usage table and chart samples, and one `Orchestrator` was alive after 14 freezes.

Reading the code found a real risk at scale. The usage table was bounded by users, but kept a record per user and node: about 200 MB for 400 app servers on 1,000 nodes, and 2.5 GB at its bound. It now keeps three counters per pair, and at most a million pairs.

## Second series: node size

These runs have the new storage engine, I/O threads and router. Each is one run of 50 million rows at the full load.

| Commit | Store machines per site | Backfill and copy | Result |
| --- | --- | --- | --- |
| 25e4019 | A: 12 x 4 cores; B: 6 x 8 | 157 s | Stopped. After the first switch, B's busiest loop stayed at 92%, and its backlog had not cleared in 70 s. The 3-core generators were saturated too |
| 607f6fe | 12 x 4 | 251 s | Stopped. The `saturation` gate held the cutover back |
| 51ffd36 | 12 x 7, node pinned to 4 | 68 s | Passed: migration 88 s; pauses 156-256 ms, and one write of 1,182 ms over two switches |
| da7a8d9 with the heap fix below | The same | 105 s | Passed: 129 s; worst pause 420 ms |
| e9db2ed, three runs | The same | 103, 87, 107 s | Passed: 124, 112, 128 s; 361, 242, 283 ms |

The third row also raised the floor of background work from 0.5 to 1.5 threads, so the gain of the extra cores alone is not known.

The machines explain the first two rows. An echo server in C, without TLS, takes 2.3 of 4 cores at the full load. A busy machine is also throttled by its host: a real-time
thread that only slept lost 10-20 ms at multiples of 100 ms. The kernel evicts page cache that has been idle for 60 s, so site B read 30-50 MB/s from disk after the first switch.
The 1,182 ms write coincided with one generator machine dropping 2,238 packets.

**Wrong guess:** that longer poll intervals would save packets. Intervals of 1, 2 and 4 ms alternated with the default in one run on 4-core machines. The write p50 was
41-49 ms against 40, the p99 about 110 ms throughout, and packets fell by at most 10%.

**Not fixed:** the node with the hottest key ends its copies up to 47 s after all others, at 6 MB/s each. Its tunnel is at 85-89% of a core, so `CongestionWindow` probably
stays at its minimum because of queueing that the copy did not cause. Without that tail, the migration would meet its target. [work-on-followers](work-on-followers.md) continues this.

## Elections in the lag drill

At 51ffd36, five of twelve primary nodes lost their shards when the standby was about 20 s behind, and writes took up to 1.35 s. The two nodes examined had used 420 ms of collector
CPU at that time. A second run, with 8 million rows, gave each set of options to four nodes:

| Options | Longest pause of each node, ms |
| --- | --- |
| As they were: 1,176 MB initial heap, three quarters young | 197, 56, 33, 32 |
| No pre-touch | 111, 101, 100, 98 |
| Fixed heap | 44, 39, 39, 33 |
| Tenuring threshold 0 | 42, 41, 37, 23 |
| Fixed heap and threshold 0 | 51, 40, 28, 25 |
| 400 MB young, threshold 1 | 31, 28, 28, 21; about twice as frequent |

The 197 ms pause was the one that grew the heap, by 32 MB. The old space had 290 MB and marking started at 529 MB, so retained changes forced such growth. The initial heap is now
half as large again, with the same young size, and marking starts at 30%. At 50 million rows, the longest pause was then 61 ms, with no election under load. It costs 585 MB of resident memory.

## The second run on 1,000 machines

All replicas of a set had the same size, and two of the three led a shard. A rehearsal on 66 machines passed with the same faults. The run violated P5 again, by 585 writes.

- **Partial partitions.** Three machines lost links to 40-90 peers each. A leader that its followers can reach stays the leader, and clients send only to leaders. Cut-off writes
  therefore waited for the next switch, or timed out. Forwarding through a follower would hide this. No gate checks that app servers can reach the standby.
- **A restarted leader.** It took its shard back at the standby, and lost it as that site opened after the lag drill, 33 s after the restart. The shard changed its leader three times in
  2.5 s, and writes took up to 2.1 s. The likely cause is its rehearsal, which had started 5 s earlier and ran for 49 s on its 2 cores.
  `IdleCoreGate`, which this run lacked, now postpones a rehearsal on a busy machine.
- **Handshakes at expand.** Spreading 198 connections over 3 s is too fast for a 1-core app server: its send delay reached 3.7 s. The spread is now 75 ms per leader, which only a simulated test has run.
- **The report's pause for each switch is imprecise with many generators.** Each counts time from its own start, and 400 of them poll for that start every 400 ms. The checker uses
  wall clocks and is not affected.

The run was not repeated.

## Third series: companion files and the paced copy

### A copy that could not finish

The first run of 31 million rows, at e0e2ac6, had 2 cores and `memory_mib: 2048`, like the second series. It was stopped after 19 minutes of migration, unchecked.

1. A follower finished its backfill in 2 minutes, and the saturated leader in 10. The leader slowed from about 40 to 7 MB/s near the end, while its heap after collection rose from 440 to 670 MB.
   The likely cause is index eviction: the old run, the new run and its companion need 490 MB of indexes, and the budget was 278 MiB.
2. The copy would have needed 16 minutes. By calculation, the retained changes fill their 209 MiB in 8.
3. At that time, the heap held 924 MB after collection, and the young generation is fixed at 418 of 1,392 MB. Evacuation failed, and a full collection took 503 ms. Only 585 MB was live.
4. The node lost the shard and took it back 2 s later. The copy started from zero.

A copy now [resumes](copy-resume.md), and the heap [keeps its reserve](node-memory.md#full-collections-under-g1). [Capacity](../docs/capacity.md#memory) gives the sizing rule for the retained changes.

**Wrong guess:** that the previous machines would do. The run of 3 million rows just before had copied at 12 MB/s, from which the overflow could have been computed.

| Commit | Cores; `memory_mib` | 3 million rows | 31 million rows | Ratio per row |
| --- | --- | --- | --- | --- |
| e0e2ac6 | 2; 2048 | 150 s | Did not finish | |
| ce6a19d | 3; 4096 | 43 s | 648 s | 1.45 |

The second row also has a higher minimum rate for copies, so the three changes' separate gains are not known. At 31 million rows, backfill takes 1.6 times as long
per row, the copy 1.2 times and verification twice. The purge takes 2 s, where rewriting took 227 s on 2 cores.

### `dovetail`

Two runs at ce6a19d, with nodes pinned to 4 cores of 6-core machines, migrated in 93 and 91 s. The purge fell from 17-20 s to under 3 s. The nodes' last logged copies
still ended 27 and 34 s apart.

The first switch of the second run paused writes for 384 ms, and the other 41 for at most 240 ms. Five standby nodes were prefetching rows from disk at that
moment, so evicted page cache is a candidate. It was not traced.

### The soak

One hour at e0e2ac6 on one 6-core machine had no violation and no failed request. Descriptors, mappings and the log stayed flat. That many nodes per core
select the serial collector, so the run says nothing about G1.

- **Resident memory was not flat.** A standby node that never restarted grew from 272 to 724 MiB between minutes 9 and 59, with no collection of its old generation. One node did reach the heap limit, and
  its collection went from 612 to 160 MB.
- **The live heap is not shown to be flat.** In a 10-minute soak with forced collections, a standby's grew by about 2 MB a minute. Class histograms at minutes 2 and 4 of another run put 8 of 10 MB in
  `byte[]` and `long[]`, and under 0.3 MB in session objects. That fits memtables and the indexes of a log and of row files that were still growing, but the arrays' owners were not identified. [A later analysis](node-memory.md) has the causes.
- **Latency doubled from minute 30.** The time that the virtual machine waited for its host rose at the same moment, from 1-12% of a core to 25-45%.
- **New nodes stall writes.** All four windows with writes over 1 s, up to 2.8 s, came 5-9 s after a node was added at the primary. Likewise, a rebuilt replica on 2 cores took its shard back
  before its rehearsal, and writes took up to 1.6 s. The likely cause is a leader with a cold JVM. Leader transfers do not wait for the warm-up.
- **One added node never started,** and `bench` did not notice. Its port was in use. `PortAllocator` assumes that ephemeral ports start at 32768, and on these machines they start at 16384.
  The node's message blamed its disk, which 12457da corrects.

## Fourth series: 249e83e

Three runs each of `dovetail` and `cold-target` ran side by side, each with its own capped link. None had a violation or a failed request. Times are in ms.

| Figure | Target | Seeds 1, 2, 3 |
| --- | --- | --- |
| `dovetail`: worst pause of 21 cutovers | 250 | 193, **260, 292** |
| Median pause; median control window | | 142, 175, 213; 103, 151, 158 |
| Write p99 before; in the worst window | 2x | 81, 89, 75; **293, 717, 799** |
| Migration time, s | 75 | **130, 123, 130** |
| `cold-target`: slowest write; control window | 250 | **260**, 229, 189; 136, 265, 193 |

- The first cutover was the slowest in two `dovetail` runs. All shards were open 115 and 181 ms after the seal's proposal, so over 100 ms of each pause lay outside the seal.
- In every `dovetail` run, the worst window was at the migration's start. It was not profiled.
- The first `cold-target` run waited 54 s for its gates, and the others 11 and 12 s. Three of its shards were being verified again after the restart, which also refilled part of the page cache.
- At their first start, two of the six clusters logged that standbys had lost their data, and recreated them. No row had been written. The cause is unknown.

### Two unfinished runs

Both were stopped when the time for their machines ended. Generators report only at the end, so neither has a pause, a latency or a history check, and neither shows that a promise holds.
Writing partial reports during a run would have preserved the pauses.

**1,000 machines,** with 198 shards, 400 generators, 50 million rows and the full offered load. Starting the machines and copying the build took 13 of their 18 minutes. Only the coordinator's log was kept.

- The commands for expand, dual-shape and backfill returned in 636, 176 and 177 ms. Backfill and copy took 85 s, and the first cutover ended 102 s after expand began.
- Five cutovers completed, before any injected fault. Their commands took 2.3 to 11.7 s, gates included. The two longest waited for the `mirror` gate.
- The sixth had waited about 8 s when the run was stopped, because shard 58 was not streaming to site A. No node was down. The cause is unknown.
- During the copy, `status` listed 8 to 14 broken links between the sites, and none afterwards. They were probably only queueing behind the cap.

**One shard of 31 million rows,** at `memory_mib: 2048` and the default priority, on 3-core machines with a link of 300 Mbit/s. Backfill and copy took 469 s without intervention, and the run was stopped during verification.
Resident memory peaked at 1,624 MiB. A primary replica's data peaked at 20.5 GiB, and fell to 11.6 GiB.

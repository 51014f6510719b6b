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
A copy still starts from zero if the primary's leader changes.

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

## Misses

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

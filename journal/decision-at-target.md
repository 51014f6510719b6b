# Deciding a cutover at the target

## The problem

With the control voters at the source, a paused write waits for three link crossings and then its own round trip: the last writes go to the target, the drain proofs
come back, and the decision goes out again. With the voters at the target, the proofs and the decision are local. The protocol, with its abort, is the same.

[switch-under-load.md](switch-under-load.md) rejected this because the source cannot abort after a link cut. But the window in which a cut leaves no writable site only moves.
`VoterMoveScheduleTest` cuts a 30 ms link every 2 ms after the seal commits: the window is 34-50 ms with the voters at the source, and 16-30 ms with them at the target.
The second grows with any delay of the drain, so the default is the source when a shard's lag exceeds the round trip by 35 ms. That is 20 ms of batching, 5 for a commit
and 10 of backlog. The 5 ms is an assumption, not a measurement, so slow disks choose the source.

## What it gains by itself

The slowest write of each cutover in ms, 12 cutovers per run, a 30 ms link, clients at site A. Only `--decide-at` differs.

| Run | Source: median, worst | Target: median, worst |
| --- | --- | --- |
| Simulator, 2 shards | 65, 68 | 34, 38 |
| Processes, pair 1 | 91, 302 | 115, 283 |
| Processes, pair 2 | 123, 376 | 63, 291 |
| Processes, pair 3 | 104, 155 | 76, 111 |

The process runs alternated, with 8 shards, 1,000 writes/s, 500 reads/s and no rehearsal. Other work kept the 32-core machine at a load average of 30 to 70, and it doubled within pair 1,
where the target lost. So they show the direction and little more. The best cutovers took 77 and 51 ms. In every run the worst was the first, on cold JVMs. The target runs used the default,
which chose the target in 35 of 36 cutovers. The full load was not measured.

The timelines of pair 3 show where the time goes. They are medians from the seal's commit, as the control leader sees them:

| | Last shard sealed | Drained | Decision committed | Opened |
| --- | --- | --- | --- | --- |
| Source | 11 | 55 | 62 | 108 |
| Target | 39 | 47 | 56 | 72 |

The cost is the move before the seal: 0.52-0.81 s in 33 of 35 cutovers, and 1.1 and 2.3 s in the others. Writes continue meanwhile.

## The withdrawn alternative: decide as soon as the source is sealed

It saves one local commit more. But it loses the abort, needs a second protocol, and in a model its window was 1.7 times as long. Timing prototypes of both designs
were measured earlier, over 21 cutovers at a 30 ms link in three alternating runs, without faults. That prototype moved the voters long before each seal.

| Pause in ms | 91fcf68 | Voters at the target | Early decision |
| --- | --- | --- | --- |
| 13 machines, 6,000 requests/s: median | 117, 93, 88 | 64, 62, 58 | 55, 54, 61 |
| The same, worst | 176, 198, 173 | 95, 81, 62 | 158, 191, 156 |
| `dovetail-local` with 2M rows: median toward B | 133, 90, 88 | 77, 60, 72 | 61, 70, 64 |
| The same, toward A | 146, 94, 92 | 104, 96, 93 | 95, 96, 100 |
| The same, worst | 368, 142, 104 | 162, 104, 135 | 110, 119, 124 |

Toward A at the full load, neither gained. [A later trace](cutover-backlog.md) explains it. At light load the two directions are equal in the simulator, so the cause is not in the protocol's hops.

## How the move is controlled

- **It is part of the goal.** A cancellation, a replacement or a timeout drops the goal, and so the voters return under any leader, with no code for each case.
- **It is chosen as a preflight completes,** which gives fresh lags and the link's round trip. If the source is chosen, the seal follows at once. Otherwise the new leader runs a second preflight.
- **The new leader skips `switch-interval`,** which had passed before the move. Otherwise each cutover would wait 2 s more with the voters at the standby.
- **`drain_timeout_ms` is 500.** In the same model, two faults in a row reached 2,084 ms with 800.

## What failed

- **The leader promoted dead nodes until it had no quorum.** A follower stays healthy for some 400 ms after it fails, and three promotions commit at the source in less. So a target that failed
  just before a move left six voters of which three were dead, and the rollback could not be decided. The move after a cutover in 0.1.0 used the same code. A learner is now promoted only
  once it has synced the entry that announces its promotion. An outage between the sixth voter and the decision still stops the control log at the source until it is repaired.
- **A new TLS connection does not prove a valid certificate.** The first probe passed its tests, and on real processes it still let a cutover through to an expired certificate: the handshake had resumed
  a session. Giving the engine no peer port did not stop BoringSSL from resuming. The probe now checks the validity period itself, and its test lets a real certificate expire.
- **Fault tests became weaker without failing.** They looked up the control leader before the command, so they now froze a learner. They, and the scenarios' faults, look it up after the seal.

Store nodes are not probed: hundreds of handshakes at once could stall the control leader's loop.

## Overload and the rollback

Skipping only `saturation` would not be enough, since an overloaded source also delays its followers and its stream, which closes `quorum` and `replication-lag`. So a rollback from a saturated site
ignores all three at that site. If the lag is real, the attempt aborts after the drain timeout and is retried with the usual delay.

Mirroring can itself saturate the source, and a rollback then sealed into that backlog. Saturation that begins during the mirroring now counts only after 1.8 s.

A report within the latency limit from one node used to replace the same client's failing report from another. In 1 of 30 simulated schedules that hid the overload, and delayed the rollback by 0.8 s.
The failing report now wins within one poll.

## The test of an immediate rollback across a cut link

`immediateSwitchBackAbortsAcrossACutLink` cuts the link as the source seals. With the voters at the target, that is inside the window, so no site can be writable before the heal.
`immediateSwitchBackLeavesOneSiteWritableAcrossACutLink` restores the original bound for both placements. It cuts before and after each one's window, never heals, and requires an acknowledged write on every shard within 1 s.
It found a slow client ([partition-recovery.md](partition-recovery.md#the-backlog)).

# Fixing the causes of the pauses on 1,000 machines

This continues [thousand-machines.md](thousand-machines.md), and uses the numbers of its last list. **Nothing here has run on 1,000 machines.**

## The decider overloaded itself (items 1 and 3)

The simulator's tasks took no time, so it could not show a busy decider. A process can now have a CPU time per message.
`LargeClusterScheduleTest` gives the target's control nodes 0.15 ms, with which 198 shards seal in 59 ms; the real run took 71. `-Dtwoshape.shards=198` runs 600 nodes.
The model is pessimistic: it charges a ping as much as the message whose system call it shares.

With that cost, the decision followed the last drain by 664 ms, against 121 to 424 in the real run. In the first 500 ms, the decider's leader handled these messages:

| Message | Count | Why |
| --- | --- | --- |
| The seal | 396 | One per leader |
| Drain proofs | 594 | A leader repeated its proof with every heartbeat and report. 198 would do |
| Requests for the epoch | 512 | Every leader asked after 240 ms, and again 250 ms later |
| Pings and their answers | 2,304 | Each message on an idle link takes a ping along. Once an answer is 150 ms late, three more pings follow |

The last row is a feedback loop: the later the decider, the more messages it gets. So the fixes remove messages before it is late.

The slowest write in simulated ms, on 600 nodes, with one seed. Each row includes the rows above it.

| Change | No fault | The source loses a rack | The target loses a rack |
| --- | --- | --- | --- |
| None | 780 | 572 | 509 |
| Unchanged proofs are not repeated. Retries wait 1 ms per node, and repetitions of the seal 0.4 ms per node. A drained seal is not repeated | 366 | 409 | 315 |
| The followers relay the seal and the decision. The leader sends the seal to the target and to only 32 source nodes | 217 | 374 | 289 |

After the loss of a rack, the decision now follows the last drain by 7 to 27 ms. The rest is the election.
In this layout a failed leader's successor already leads another shard, and so has the seal. A successor that leads nothing waits for the first repetition, 240 ms after the last proof.
A node that none of the three members reaches now asks after 600 ms instead of 240, although the relay between nodes usually finds a route before that.

**The drain timeout waits while shards still drain,** for at most half a timeout more. In cutover 9 the last shard drained about 40 ms after the timeout. That schedule now needs one seal instead of two (`DelegationScheduleTest`).

**The node with the most punctual timers leads the decider.** That gained nothing at 600 nodes (359 against 368 ms), because a node that stalled for a third of the time lost the first election anyway.
One that stalls for 15 of every 33 ms wins it without the ranking, as the real one did.

The model in `testing/models/delegation.py` is unchanged. It already delivers every committed fact at any later time, whoever sends it, and withdraws at any time.

**Wrong guesses.**

- A smaller cluster with a higher cost per message would stand for the large one. Timers and Raft's heartbeats do not scale, and 72 nodes took up to 37 s to decide.
- Relaying alone would help. The followers learned of the commit only after the leader's 396 messages. The leader now pauses for 1 ms after the first 32.
- A repetition should wait for three times as long as the last delivery took. That time omits the answers. With the relay it became so short that the loss of a rack caused a repetition to all 594 nodes, and the decider's leader lost its term.

**Not built.** Pings are still over half of the decider's messages. Delaying the first ping on an idle link would remove most, but delays every detection of a broken link.
The app servers' release of their backlog, which took the real pause from 1,397 to over 2,000 ms, is not profiled: the simulator's clients have no CPU time.

## A starved leader (item 2)

A node already gave its groups away when Raft's messages were over 80 ms late. But those overtake client requests, so a leader could be a second behind and look healthy.

To reproduce it, the busiest of three primary nodes shared one core with five busy loops for 18 s, at 51,000 requests/s on 8 cores.

| Signal | The shards began to leave after | Seconds with a write p99 over 100 ms |
| --- | --- | --- |
| Late messages only | 1 s; 6 s; never | 3; 10; 21 |
| A client backlog for 2 s (in 19ff6b04) | Never | 19 |
| **Ticks that are late for a quarter of the time** | 2 s; 1 s | 3; 4 |

**The backlog was the wrong guess,** although it passed its simulated test. The real backlog came and went, and its average counted ticks, of which a starved node misses half.
The same trace showed ticks that were 13 to 25 ms late, against 0.6 ms on the other nodes. The backlog's run is not a fair comparison: it began within 30 s of a slow start-up, after which no peer takes a shard.
That hold still delays a transfer in a cluster's first half minute. A shortage of 1 s after each cutover, or one on all nodes, moves nothing (`HalfBrokenNodeTest`).
In `dovetail-local`, 23 to 40 leaderships moved per run, against 7 to 45 at 8476a37e.

## Leaderships that return (item 4)

A node makes no transfer for balance while the control leader polls it for mirrored requests, which it does once a cutover's other gates have been open. The hold ends after 30 s, since the cutover may be waiting for an overloaded interim leader.

With 48 shards whose leaders return over 15 s, two moved during the wait for the gates without the hold, and none with it, in three seeds each. **The wait was 1.9 s either way.**
A simulated successor is as fast as its predecessor, so the real run's minute is not reproduced, and the gain is unknown.

## Verification after a restart (item 5)

**It still reads whole shards.** Storing the verdict on disk would trust a restored disk, which [disk-faults.md](disk-faults.md) rejected.

| Option | Result |
| --- | --- |
| No transfer for balance during a verification | Kept. The restarted node took its shard back after 1 to 7 s, which began the verification again (`RestartLoopScheduleTest`). It replaces the narrower rule for restart loops |
| At least 0.4 threads for a repeated verification, instead of 0.1 | Removed; it is in 22d847d3. Three nodes of 1.6 million rows restarted in turn with an empty page cache, on 8 cores. The verifications ended within 8.1 s with it and 5.9 s without, in one run each |

So the real run's 16 to 42 s are not reproduced. The restarted nodes' JIT warm-ups may be the cause: they ran on 2 cores beside background threads at nice 10.

## A failed connection attempt (item 6)

The TLS engine and the handshake are created once TCP has connected, and a resolved host name is kept for 2 s.
One client with TLS made 495 refused attempts a second to 99 ports of `localhost`. Its CPU time per attempt, with the compiler's share, was 791, 725 and 703 µs before, and 511, 484 and 471 µs after, in alternating runs. The two changes were not timed apart.

## The report (item 7)

Each cutover has `command_write_pause_ms`, for the checker's window. Each app server has `over_limit_write_count`, for the whole run.

## Review of ef1692af

It has no safety defect. Its limit on the seal's repetitions missed the proofs and the pings above. Two minor costs remain in the client's pacer:

- A node stays counted as unreachable until it answers a request. So removed nodes and restarted standby nodes can keep the pacer active, and take turns from a node that needs one.
- A turn is lost if the node's own probe interval has not ended.

## The size of the status

The whole status still lists every shard, node and app server, so it grows linearly: 16 kB in a small cluster and 155 kB on 266 machines ([control-heap.md](control-heap.md)). `/v1/status-summary` has a fixed size.

# The row store on 1,000 machines

## The question, written before the run

Does the row store keep P1 to P6, above all the pause of 2 s, on 1,000 machines with 50 million rows at the full load, with default settings, and with power
losses and partitions inside cutovers?

One machine cannot answer it. 32 cores carry the full load on 12 nodes, or 126 nodes at a twentieth of it, but not 594 store nodes and 400 app servers with their own
clocks, disks and network stacks. 266 machines kept every promise with 0.3.0, with a worst pause of 1,439 ms, and showed four costs that grow with the cluster.
The only earlier run on 1,000 broke the pause promise. So no smaller cluster settles it.

The plan is one rehearsal on 26 machines, about 7 core-hours, which tests the scripts and the build. One run on 1,000 follows only if that passes, at about 770 core-hours.

## The answer

**No: P5 was violated.** At 48ac11e0, 4,113 writes that overlapped a cutover command took over 2 s, and the slowest took 5,155 ms. P1 to P4 and P6 passed in 185 million operations and 107 million audited rows.
The run reached its deadline of 11 minutes after 32 of 41 cutovers, so the lag drill, the stragglers and contract did not run at this size.

## Method

Each site had 3 control nodes and 297 store nodes in three racks, with 198 shards. The 400 app servers were at site A. A store node had 2 cores (4 for the hottest shards), a control node 4 and an app server 1.
The machines were virtual, with TLS and a 30 ms link. **The network between them ran through tunnels on the machines' own cores,** so every packet cost CPU time that a real network would not.
No step used `force`. Two settings were not defaults: `link_emulation`, for the lag drill, and a quiet period of 10 s.

Seven cutovers and seven control windows came before the faults. A node with a process fault stopped itself as it learned of the next seal, and then lost power. A node that saw no seal within 14 s lost power anyway.
Every machine sampled its CPU, steal time and TCP counters once a second. The nodes wrote no collector log, and nothing was profiled. The two rehearsals had the same schedule and the same load per machine.

| | 26 machines, fc5ad578 | 26 machines, 48ac11e0 | 1,000 machines, 48ac11e0 |
| --- | --- | --- | --- |
| Who decides by default | The source | The target | The target |
| Store nodes; app servers; million rows | 12; 8; 1 | 12; 8; 1 | 594; 400; 50 |
| Requests/s | 6,263 | 6,263 | 310,000 |
| Verdict | Passed | Passed | **P5 violated** |
| Cutovers completed | 41 | 41 | 32 |
| Baseline write p50; p99, ms | 5.6; 13 | 5.2; 12 | 7.4; 55 |
| Slowest write of the median control window, ms | 52 | 55 | 639 |
| Slowest write of the median; the worst cutover, ms | 106; 683 | 64; 416 | 1,222; 4,193 |
| Median app server in the median; the worst cutover, ms | 92; 653 | 57; 408 | 290; 1,598 |

Times below are seconds after the end of the data load. A claim is measured unless it says otherwise.

| Fault on 1,000 machines | Time | Inside a seal? | Median app server; slowest write, ms |
| --- | --- | --- | --- |
| The control leader is frozen | 162 | Yes, cutover 8 | 284; 1,391 |
| A third of the source loses power | 186 | Yes, cutover 9 | 1,598; 4,193 |
| A third of the target loses power | 243 | No. The gates were closed, and cutover 9 sealed again 1.6 s later | |
| A store node and an app server lose a part of their links | About 287-312 | Cutovers 11 and 12 ran during it | 613; 2,420 |
| The control nodes lose 78 store nodes | About 307-321 | Cutover 13 sealed as it ended | 305; 2,135 |
| 80 app servers lose 198 store nodes | About 319-357 | Cutovers 13 to 17 ran during it | 717; 2,724 |
| The control leader is killed, and then a third of both sites loses power | 377; 381 | Yes, in two successive seals of cutover 19 | 956; 1,840 |

The partitions' times are inferred from the counters of connection attempts. None provably began inside a seal.

## Who paused for over 2 s

**The report and the checker use different windows.** The report's 4,193 ms is the slowest write around a seal. The checker judges every write that overlaps a cutover's command, which includes its wait for the gates.
The 5,155 ms was sent at 358 s, as the last partition healed, and 10 s before the seal of cutover 18. The checker's window is the one that counts, so a long gate wait also exposes more writes to P5.

In the report's windows, 42 of 400 app servers had a write over 2 s. At least 40 of them had it in cutover 9, where the 90th percentile of the app servers was 2,018 ms.
**Starved machines do not explain that.** Without the 12 app servers whose mean steal time was at least 20%, 38 remain, and the worst pause is 2,833 ms. Among the 229 with under 5%, 15 remain, and the worst is 2,391 ms.
In every other cutover, 99% of the app servers stayed under 1,600 ms.

The report keeps five slow writes a second, so the 4,113 cannot be divided exactly. The kept ones over 2 s fall into four groups.

| Group | Slowest, ms | The generator's own send delay | Cause |
| --- | --- | --- | --- |
| Cutover 9 | 4,193 | 1,366 ms of that write, and up to 2,577 in the next seconds. Over all requests, its p99 was 970 ms for two seconds | The product and the machines, see below |
| The 80 app servers behind the last partition | 5,155 | 3,161 ms of that write | Mostly the product's connection attempts, see below |
| One app server with 40% steal time, in cutovers 5, 11, 26, 29 and 31 and in gate waits | 4,071 | Mostly under 650 ms | The machine. It had the slowest write in 17 of 33 cutovers. The first partition also cut its links |
| Shard 175, from healthy app servers, in four gate waits | 2,456 | None | Its leader lost about one of two cores to steal time, and kept the shard for three minutes. `saturation` held the cutover back, but nothing moved the shard |

## Causes in the product

**1. Connection attempts to unreachable nodes saturate an app server.** A client probes each failed preferred leader and each relayed node every 250 ms, without a limit over all nodes.

| Median app server | Attempts/s | The client's CPU | Idle |
| --- | --- | --- | --- |
| No fault | 0 | 12% | 53% |
| 99 nodes have lost power | 200 | 40% | 0-5% |
| 198 nodes are behind a partition | 640-760 | 40%, and 27% after 20 s | 0%, and 35% after 20 s |

After the power loss this began at 188 s and lasted 7 s. So it did not cause the first 1,598 ms, but it kept the app servers from working off their backlogs.
When the partition healed, each of the 80 had 198 TLS handshakes to make at once (inferred), and its core was saturated again.

**2. The decider answers late.** The medians and maxima below are from the 23 delegated cutovers with one seal, as the control leader saw them, in ms.

| Hop | Toward B | Toward A |
| --- | --- | --- |
| The control log commits the seal | 8, 30 | 57, 93 |
| The first shard is sealed. No write pauses before this | 70, 93 | 80, 102 |
| From the first to the last shard's seal | 71, 98 | 87, 247 |
| The last drain | 48, 117 | 50, 177 |
| **From the last drain to the decision** | **121, 424** | 11, 36 |
| From the decision to the last opening | 120, 358 | 106, 631 |
| The median app server's pause | 336, 726 | 172, 525 |

The decider's proofs are local, so its decision should precede the control leader's view of the last drain. Toward B it followed by 370-425 ms in cutovers 5, 17 and 27, whose median app servers paused for 663-726 ms.
One control node of site B lost 0.7 cores to steal time throughout, and 1.0-1.3 in those seconds. Its 41,000 segments and 70-116 retransmissions a second show that it led the decider (inferred: no log names the leader).
The product adds to that load. The decider repeats the seal to all 594 store nodes after 60, 180 and 300 ms, just as the proofs arrive, and each target leader answers each repetition. All 396 leaders also ask all 6 control nodes for the epoch after 60, 180 and 420 ms.
The decider's connections were not cold: that node opened 1 to 7 a second. No decider needed an election inside a seal without a fault. Collector pauses were not recorded, so they are not excluded.

**Cutover 9 has the same delay.** The source's elections took 250-400 ms, and all 198 shards had drained 603 ms after the seal's proposal. The decider had not decided when the drain timeout withdrew the delegation, and the abort was known at 970 ms.
The last shard reopened at 1,397 ms. The app servers then had over a second of requests to send, with no idle CPU and 156 retransmissions a second. Cutover 19 lost twice as many nodes, but the source decided, and it aborted at 508 ms.

**3. One node recovers in seconds, but 99 keep the gates closed for a minute.** The gates waited for 270 s in all, and nine cutovers waited over 10 s.

| First closed gate | Seconds | Why |
| --- | --- | --- |
| `verification` | 86 | A restarted replica is verified again, and a rack has a replica of every shard. Nine tenths of the shards took 16-22 s, and the last took 26-42 s |
| `quorum`, `replication-lag`, `reverse-path` | 72 | The restarted nodes took their shards back as their JIT warm-ups ended, 30 to 225 s after the restart, with a median of 49. Each of those 99 or 198 transfers closes these gates briefly, and a seal needs all shards at once |
| `mirror` | 92 | It needs 90% of the app servers to pass for a second. Each new or starved leader delays all of them (inferred from the gate's reasons). A target that has not been the primary for 30 s also needs the whole ramp again |
| `saturation` | 18 | Starved leaders |

## Causes in the machines

18 of the 600 nodes lost at least 0.3 cores to steal time over the run. In 52 of 70 cases, the node that reported the last seal or the last opening lost that much in those seconds.
A cutover waits for the slowest of 396 leaders, so it always meets one. That, and the fan-out from one thread, probably explain the rise from 57 ms to the 172 ms toward A; the data cannot separate the two. The slow decider explains most of the 336 ms toward B.
Without any cutover, the median app server's slowest write was already 86-185 ms, and the slowest of all 361-1,112 ms.

Steal time also follows a machine's own load: the median app server had 0-2% normally, and 20-31% whenever its core was saturated. An app server was half busy at the baseline, of which the client used 12 points.
Most of the rest is the kernel and the tunnel (inferred), so a burst of packets costs about four times what it costs the client.

## What a repeat needs

- **Layout.** Give each app server 2 cores, or run it on a network without tunnels. Log collector pauses, the decider's leader and the time of each partition. Report any replacement of a starved machine as a change of method.
- **Schedule.** Inject a rack's fault only when a cutover's gates are open, and wait for the seal without a timeout. After a rack's restart, allow 90 s before the next fault. Injecting a fault on 1,000 machines took so long that the partitions lasted up to 38 s, and not the planned 12.
- **Deadline.** The steps reached cutover 33 after 660 s. Eight more cutovers, the lag drill and contract need about 200 s (extrapolated). Allow 16 minutes, or keep 11 and run 16 cutovers under faults instead of 32.

## Changes since the run

**None of these has run on 1,000 machines,** so the counts below are from simulated time, and no gain in the pause is measured. A cluster with under 150 nodes and at most 16 failed ones is affected only by the second row.

| Change | Before | After | Cost |
| --- | --- | --- | --- |
| A client with over 16 unreachable nodes makes 20 background attempts a second, in turn (`ReconnectPacingTest`) | With 99 nodes, 330 probes a second, or 92 reconnections to standby leaders | Under 30, and every node has a turn within 10 s | After a partition of 198 nodes heals, the last relay ends after about 10 s. A search that a call waits for is not paced |
| The decider repeats a seal only after 60 ms without a new proof, and twice only to the replicas of undrained shards (`LargeClusterSealTest`) | 594 messages per repetition | None while proofs arrive, and 6 for one late shard | A lost seal is repeated about one link round trip later. The loss of a rack leaves nearly every node with an undrained shard, so it gains little then |
| A leader first asks for the decision after 0.4 ms per node of the cluster, within 60 to 250 ms (the same test) | 396 requests to each control node at 60 ms, and again at 180 | None before 240 ms | On 600 nodes, one that the deciding node cannot reach opens 180 ms later |

**The first pacer was unfair.** It lengthened each node's interval with the number of failed nodes, and refused an attempt within 25 ms of another. Standby leaders ask once a second and at the same moments, so 7 of 99 had no turn in 10 s. Attempts are now reserved in order.

## What remained, by expected gain

The order is a judgement from the figures above. [thousand-machines-fixes.md](thousand-machines-fixes.md) has what became of each item, and replaces the second and third rows above.

1. **The pause after the loss of a rack.** It is the only cause that put healthy app servers over 2 s inside a seal. The elections end just as the drain timeout does, so the cutover pays for both and then for the abort.
   Withholding the withdrawal once every shard has drained would save the second seal, but not shorten the first. That needs a faster decider (item 3) and a cheaper release of the backlog, which was not profiled.
2. **A starved leader keeps its shard.** A leader that is behind on its requests for seconds could hand the shard to a follower that is not. That would end the writes over 2 s on shard 175, and shorten every cutover's tail.
3. **The decider's leader is chosen without regard to its speed,** and sends 396 messages from one thread for the seal and again for the decision. The founder that answers first could lead, and the three members could share the fan-out.
4. **The return of leaderships holds the gates for a minute.** The transfers could wait while a cutover's other gates are open, for a bounded time, or happen in one batch.
5. **Verification after a restart reads whole shards,** and the slowest of 198 sets the wait.
6. **A failed connection attempt costs about 1.4 ms of CPU time** (inferred from 28% of a core for 200 a second, with the compiler's share). It resolves the host name on another thread, and creates a TLS engine before TCP has connected. A node does so too: a control node made up to 363 attempts a second in a partition.
7. **The report omits the checker's window.** It should also show the slowest write during each command, and each app server's count of writes over the limit.

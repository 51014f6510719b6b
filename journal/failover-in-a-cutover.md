# A failover inside a cutover

## Problem

With one node failing inside the seal, the target for the write pause is 400 ms. On 8-core machines, `switch-faults` gave 848 and 856 ms at worst.

## Where the time goes

66 cutovers ran on real processes at 5,000 requests/s, each with a leader failing, on 14 or 7 cores. Clients logged each slow call's attempts. Times are ms from the seal's commit.

| Case | Timeline | Pause |
| --- | --- | --- |
| A shard leader is killed | Its sockets close as the process exits. Drained at 110-180 | 120-225 |
| A shard leader freezes or is isolated | The election timeout is 260. Drained at 305-375, and open 10-35 later | 318-414 |
| The same, in a cluster's first cutover on 14 cores | All 12 start-up rehearsals had been running, and writes took 250 before the fault. Elections ended at 485 and 540, the drain timed out at 531, the abort committed at 602, and the source reopened at 763-859. A source shard also changed its leader voluntarily, at 170 | **856** |
| The same on 7 cores, where nothing is rehearsed | The fault follows the drain, at about 105. The last shard opens at 417 and 482 | 469, 477 |
| A site's first loss of its control leader, on 7 cores | The successor has never run a leader's code. From its election to the last reopened shard takes 233-407, against 41-83 later or with a rehearsal | 392, 411; **706** if isolated |

**Wrong guess:** that timeouts add up, such as a lost request's after an election. In 240 simulated cutovers with eight shards, a killed, frozen or isolated leader never cost more than 394 ms.
The outliers are cold code and starved cores. The runs with 848 and 856 ms were not kept. They had no rehearsal, so the last two rows are their likely cause.

The simulator did show that clients lost up to 120 ms after an election. They polled one shard of a silent node per 25 ms, and one replica at a time, across a 30 ms link.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A replica holds requests for up to 120 ms during an election (`ElectionHold`), and each shard sends its first probe at once | 80 simulated cutovers: worst 394 to 371 ms, and 27 over 350 ms to 4. On real processes it is within the noise | One more probe per shard and search |
| The `saturation` gate waits for the rehearsal of a leader's first start | The third row's seed, first three cutovers: 856, 424 and 366 ms to 339, 331 and 326. One run, on other cores, and two faults landed just after the seal | A cutover in a cluster's first half minute waits. A rollback never does |
| Control nodes rehearse with half a core per node | A site's first loss, with the same seed: 411 to 139 ms, and 706 to 381 ms. One run | About 10 s of CPU time per control node, on 6 to 10 cores |
| No return to the preferred leader during a seal | Not timed. That transfer left its shard without a leader for 45 ms | None found |

## A shorter election timeout

What remains is the timeout: 260 ms, a round trip to drain, and another to the client. Twelve cutovers with all changes, on 7 cores each, decided at the target:

| `election_timeout_ms` | Frozen or isolated leader | Killed leader |
| --- | --- | --- |
| 260, the default | **419** (the first cutover), 381, 357, 345, 398, 345 | 126-219 |
| 160 | 329, 316, 289, 283, 284, 255 | 123-175 |

So the default still misses the target, and 160 met it in this short run. The 419 ms had cold store nodes: drained at 74, the first shard open at 111 and the frozen node's at 399.
With 160, the client's own 225 ms to suspect a node is the limit. The default stays: stalls of 160 ms occur at the full load, where 160 was not tried.

Decided at the source, on 18 shared cores, the same faults paused writes for 323-413 ms if the leader froze or was isolated, and 148-239 ms if it was killed.
The worst was a frozen source leader: drained at 347, decided at 349, and the first shard reported open at 387.

A timeout that is short only during a cutover was not built. The cutover itself causes the longest stalls, when the target opens, so a node's earlier punctuality predicts nothing.
An election then would move shards to replicas that no mirrored request has warmed ([elections-under-load.md](elections-under-load.md)). Limited to the seal, it would not help a leader that fails just after its drain proof.

Tests: `FailoverScheduleTest`, and `FailoverTest` in the client.

# Elections under load

## Problem

Overloaded nodes lost and regained their shards continually ([data-path.md](data-path.md)), and elections among slow standby followers
discarded site copies ([scale.md](scale.md)). A longer timeout would stop that, but would also lengthen every failover inside a cutover.

**Wrong guess:** that a stalled follower counts its own stall against the leader. Timeouts count ticks, and a stalled loop has none.
The flaw was the converse. Heartbeats were also due every second *tick*, so a leader whose loop iterations took 150 ms
sent one every 300 ms, to followers whose ticks were on time.

## Options

Three simulated nodes each run for 205 ms on average and then stall, both exponentially distributed. After 60 s the leader loses power.
Cells are elections per minute, and the median failover in ms, over 20 seeds. Each row after the first includes heartbeats by elapsed time.
S is the longest recent silence that the peer has ended, counted from its second silence of 120 ms or more within 5 s.

| Mean stall | 20 ms | 40 ms | 60 ms | 100 ms | 150 ms |
| --- | --- | --- | --- | --- | --- |
| Before | 0 / 244 | 1.6 / 268 | 5.3 / 272 | 16.1 / 300 | 21.5 / 495 |
| Heartbeats by elapsed time | 0 / 247 | 0.6 / 276 | 3.7 / 265 | 13.0 / 312 | 19.4 / 403 |
| Timeout of 1.5 S, at most 780 ms | 0 / 247 | 0.5 / 299 | 1.0 / 607 | 1.1 / 967 | 1.7 / 1,331 |
| 2 S + 140 ms, at most 780 ms | 0 / 249 | 0.2 / 553 | 0.1 / 886 | 0.3 / 1,071 | 0.8 / 1,433 |
| 2 S, at most 780 ms | 0 / 247 | 0.3 / 373 | 0.2 / 728 | 0.4 / 1,054 | 1.1 / 1,393 |
| **2 S, at most 520 ms** | 0 / 247 | 0.3 / 373 | 0.2 / 566 | 0.6 / 659 | 2.9 / 1,037 |

## Decision

The last row (`PeerStalls`). It removes 81 to 96% of the needless elections, and adds at most 260 ms to a timeout, so a
switch with one frozen node still fits in a second. A leader extends its followers' timeout likewise before it steps down.

A node that has not stalled twice in the last 5 s fails over as before, and a closed connection still skips the timeout. The price is a slower failover
from a node that stalls and then freezes. These figures are simulated; the gain was not measured alone on real processes.

Not built: a leader that stops its heartbeats, instead of stepping down, when its followers are silent. It would keep its term through their
stall, but clients that still reach a leader that is cut off from its peers would learn of the new one later.

Tests: `ElectionTest.leaderWithLongLoopIterationsKeepsItsTerm`, `growingStallsCauseNoElection` and `failoverIsSlowerOnlyShortlyAfterStalls`.

## A leader with an apply backlog

The audit killed a leader in a seal, 6 s after another node had restarted, and a write paused for 2.96 s. The restarted replica had the whole log and
the first rank, so it won, and then spent up to 2.1 s applying that log while a voter that had applied everything stood by.

A replica with over 1 MiB to apply now campaigns last, and hands leadership on if it wins through a longer log. `/readyz` waits until the log is applied.
Test: `ElectionTest.replicaThatIsStillApplyingItsLogDoesNotDelayAFailover`.

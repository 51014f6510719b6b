# Routing around a broken link

## Problem

Each protocol between nodes assumed that a live peer is reachable. With emulated cuts on 0.1.0:

- A shard leader that kept its quorum but heard no control node stayed sealed for the whole cut of 12 s, which breaks P5.
- One cut between a primary leader and a standby leader stopped their streams, and with them every cutover.
- A replica cut off from its Raft leader still answered maintenance polls, so backfill waited for it. The status showed no problem.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Move leadership away from a node with a broken link | A cut of the whole site link would move every leader again and again. |
| Followers forward the epochs that they know | During a seal only leaders get orders, and a leader's reports must get back too. |
| A detour in each protocol | The stream, transfers, polls, orders, reports and Raft would each need their own failure detector. |
| Relay when the TCP connection fails | A silent link is closed after 2 s, the whole budget of P5. The simulator would not run that code. |
| **One `Network` decorator with pings** | Chosen. No protocol changes, since all tolerate loss and reordering. |

A timeout alone would need the round trip, and would relay to frozen nodes. So the timeout of 150 ms only starts pings through relays, and the
route changes when those are answered and the direct ones are not. On a busy link that takes at most 350 ms and a round trip.

Raft is relayed too. Otherwise one link costs a shard its redundancy, and blocks a restart, which needs every voter's answer.

A store node cut off from all its site's store nodes could still be reached through a control node or the other site. The first would pass rows through
control nodes, and the second would let it take its leadership back with a remote round trip in every commit. It counts as stopped instead, and answers no maintenance poll.

Each end chooses its route by its own pings. Answering by the route of the last message looked quicker, but both ends would keep each other relaying after a repair.

## Results

| Check | Result |
| --- | --- |
| 300 simulator seeds with one permanently broken link | All pass, with P5's bound. |
| The first 200 ordinary seeds, of which about a tenth have that fault, without relaying | 11 fail, among them 1, 17, 23, 55 and 56. `GuardRemovalTest` repeats the search as `NODE_RELAY`. |
| 12 processes, a leader cut off from all control nodes during the seal; 3 trials each at source and target | The longest write took 0.1 to 0.4 s. |
| 12 processes, 10 kinds of cuts of one node's links, one migration each | All reach the cutover: in 1 s with a relay, and in 4 s where the node counts as stopped. |
| Pings and pongs in an idle simulated cluster of 64 shards | 262 of 1,160 messages a second on 12 nodes, and 3,934 of 14,936 on 102. Each has 4 bytes. |

The effect on a loaded cluster's throughput was not measured. Messages to clients pay one comparison; those to nodes a map lookup and a clock read.

The test of a replica without any route also found a gap in the purge. Such a replica stored old entries after its node had erased its log, and then skipped
them with a snapshot. Its own epoch had never had the purged column, so nothing erased them. A snapshot that skips both epochs and stored entries now erases the log.

# One process per node

## Problem

A copy of a cluster's directory, started on other ports, killed the original's nodes and once lost acknowledged rows. The stored cluster map replaced
the configured addresses, so the copy connected to the original. The original accepted any process with the cluster id and the node token, and sent on its newest connection.

Reading the launcher showed two more faults of that kind. `cluster stop` in a copy killed the original, whose pids it had. `cluster start` in a copy probed the
original's `/readyz`.

## Options for the handshake

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| The initiator states its address | A cloned machine with the same host name states the right one. |
| Compare the source IP address | It fails with NAT, several interfaces, and nodes that share a host. |
| The first live connection wins | A copy that connects during a restart locks the real node out. |
| **Connect back to the node's address, and compare random process ids** | Chosen. It costs one more handshake per pair of processes, and needs connections in both directions. |

A node that is in neither the configuration nor the map is accepted unchecked, since it may be the control node that brings the map. It is disconnected
once another process answers at its address.

## Changing addresses

A version per address would allow a rolling change, but `node add` and `node remove` already move one node. A new cluster id for each change is simpler: nodes with different
address lists never meet, so the configuration can outrank the map, and the control leader copies it there. Clients present only a token, so a copy also gets new tokens.
Otherwise its HTTP gateway could write to a node of the original whose entry was left unedited.

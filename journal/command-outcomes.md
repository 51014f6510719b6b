# What a command's result promises

## The problem

Commands store a goal in the control log, and the leader pursues it whether or not anyone still waits. On 91fcf68 that let contract commit 10 s after
its command had been killed, and let a cutover run after its command had exited with "timed out". The CLI also cancelled *whichever* goal was current at
its timeout, and called a goal "cancelled" although its last epoch had committed.

## Attachment

| Option | Why not, or why |
| --- | --- |
| Every step needs an attached command | 0.1.0 documents that a closed terminal does not stop a backfill of hours, and reversible steps are safe to continue. |
| The CLI previews the gates and submits contract only when they are open | A gate can close in between, and callers of the HTTP API get no protection. |
| A registered long poll counts as attached | It outlives a killed caller by up to 500 ms. |
| **The step is proposed as a poll arrives** (chosen) | When only the confirmation is missing, the leader ends the long poll, and a live caller polls again: one HTTP round trip more. The window after a kill is 100 ms. |

The first request never confirms, so one that waited in a frozen node's socket buffer cannot contract by itself. Nothing about attachment is stored: a new
leader needs its own poll. Detach has no prompt, but no rollback undoes it, so it follows the same rule.

## Timeouts

A cancellation cannot commit without a control quorum, and when the quorum returns the goal runs before any operator can cancel it. So the deadline is stored with
the goal. It is wall-clock time, because it must survive a change of leader. A clock that is ahead ends the goal early, with a true report. For one that
is behind, the CLI also cancels by request id, and reports an unknown outcome if that does not commit.

## Two rollbacks at once

Pinning the epoch, as `advance` did, does not suffice. A rollback takes tens of milliseconds and the start of a JVM hundreds, so the second process can read the status after the first
has finished. The request now carries the age of its process, and the leader refuses it if the phase changed within that time. A sequential second command
starts after the first has exited, so it passes. If the clocks of two successive leaders differ, such a command can be refused although it was sequential; `--to` always works.

## Pause

Stopping every later command too was rejected: "pause, then roll back" is what an operator does in an incident.

## Shape usage

It lived in the store nodes' memory, and they reported only migrating tables, so after the purge the new shape's users seemed to have stopped. Options: a file on each store
node (exact counts, but periodic fsyncs beside the Raft log, and lost with a node), or the control log (chosen). The leader records a new or newly idle user within
a second or two, and a busy one every 10 s. A new leader cannot tell how much of a running node's counter is already recorded, so it takes the larger of the two: counts can be too low
after a crash. The quiet period still restarts with a store node, because its last requests may be unreported.

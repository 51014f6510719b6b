# A disk that hangs

## Problem

A node whose disk hangs keeps its event loop. It answered maintenance polls and transfer polls, so backfill, verification, purge and site copies
waited for it without end, and the status showed it as live. Simulator seeds whose only fault is one hung disk show it: without the detection below,
7 of the first 120 ordinary seeds never finished their migration (23, 33, 35, 55, 68, 82 and 108 at the time).

## Options

| Option | Verdict |
| --- | --- |
| Each waiter times out on a lack of progress | Not built. A rewrite may rightly make no progress for minutes while its node works on other shards. |
| The node exits | Not built. One slow storage system would stop a whole site. |
| **After an fsync of 3 s, the node stops answering polls, transfers and, once it leads nothing, the control leader** | Chosen. The code for stopped nodes does the rest, and the node resumes when its disk does. |

Polls, transfers and reads from disk cause a small log write every 200 ms, because an idle log would show nothing.
A hang that spares the log, as with rows on another device, has [its own probe](hung-row-device.md).

## What the first 1,200 single-fault seeds found

- **A write paused for 2.5 s.** Its shard's requests all waited for reads, so the leader appended nothing and never saw its own fsync fall behind.
  A leader with a stalled log now appends a no-op. Stepping down on the stall alone would leave no leader when all disks are slow.
- **A site copy repeated without end.** The standby's leader waited 5 s for the silent follower before each activation, which outlasted the retained changes.
  It no longer waits for an unhealthy follower that has not accepted the transfer.
- Expand waited for an idle node whose plan compilation was queued behind its disk. That request now probes the disk too.
- Wrong guess: withholding reports at once. When all disks of a site stall, its leaders stay, and their statuses are still needed.

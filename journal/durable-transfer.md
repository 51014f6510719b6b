# One durable transfer for snapshots and site copies

## Problem

A full-size shard takes 149 s as a snapshot, and 8 to 41 minutes as a site copy. In release 0.1.0:

- A snapshot started again after any interruption. With 16 replicas per node, each also outlasted the log, so a node that was down for 58 s never caught up.
- A site copy [resumed](copy-resume.md), but from memory only, for 10 minutes, and not while either end had a pending rewrite.

The [retained log](retained-log.md) keeps the entries. This entry is about keeping the rows.

## Design

The receiver owns the progress: a base state and a key cursor in its manifest, saved every 64 chunks or 5 s. The sender's only durable state is the retained log.
An offer carries the sender's current state and the earliest base that its log can follow. The answer names a base and a cursor. The same exchange serves a snapshot, the link, and the standby's relay.

Why rows of different ages are safe:

1. Every row is committed, and from the base or later. Every logged row change is a blind put or delete, so replay from the base ends at the right rows. Epochs, version floors and sessions come from the base and the log alone.
2. Every row has had exactly the base's rewrites. The receiver applies those that its sender has pending, and a sender with a later rewrite cannot continue.
   The exception is a purge that drops companions under a running export, and repeating a purge changes nothing.
3. A replica serves only as a leader that has applied all committed entries. It votes by its log and its recovery floor, which rows do not affect.
4. The manifest records the newest position of any received row, and the replica computes no digest before it.

## Options

Only the chosen ones were built, so the others have no measurements.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How the sender learns the cursor | The answer to its offer | A field in `AppendReply`: a cost on every reply, and the relay would need its own message |
| Senders whose rewrite cursors differ | The receiver translates into one generation | Copying both generations, which only that one sender can continue. Translating on the sender, which is the serving leader |
| A rewrite that begins during an interruption | Start again, at most once per rewrite | A rewrite position per key range: a lookup on the read path, and the receiver would still rewrite all that it had |
| How the sender reads | A new export every 256 chunks | One export, which keeps a whole shard of compacted files. A snapshot per chunk, which reads a 256 KiB section of up to 24 files for each 500 KiB |
| How the standby's followers get rows | Forwarded chunks, and the rest from the leader's files | Always from the leader's files: less code, but two more exports per shard |

## Results

Simulated shard of 600 rows. Bytes sent are a multiple of the shard's values; a site copy with a 2 s link cut, which interrupts nothing, takes 1.13.

| Faults | Without the mechanism | With it |
| --- | --- | --- |
| Snapshot of 10 minutes: receiver paused for 8 s, receiver and sender lose power, then both | Unfinished 5 minutes after the last fault | 1.11, healthy after 625 s |
| 16 snapshots in the Raft model: a pause, and each sender loses power | 12 of 16 healthy at the deadline | All, with one snapshot each |
| Site copy: the whole standby site loses power at 70% | 1.88 | 1.21 |
| Site copy: the whole primary site loses power at 70% | not run | 1.15 |

On real processes of one shared machine, a wiped replica of 1.5 million rows (483 MB) was limited to 720 KiB/s, under 940 writes/s and 500 reads/s. The receiver was frozen and later killed, and the
leader was killed and later frozen. One snapshot resumed six times, from two senders. The replica was ready after 691 s, against 656 s for the bytes alone. No request failed, and 1.1 million operations showed no violation.
The shard was unavailable for the 10 s of its leader's restart, since two of its three replicas had then failed.

## Convergence

A transfer that is faster than its shard's writes needs less log than the shard's uncompressed size. But concurrent transfers share a node's budget, and the largest archive was evicted: that of the transfer closest to its end.
With a budget that covered one of four snapshots, none finished in the time of four.

| Option | Result |
| --- | --- |
| Absent readers lose first, then the reader that became active last (chosen) | All four finish. A reader keeps its rank through the catch-up after its transfer |
| The reader with the newest entries loses | Not built. That is the one that has just finished its transfer and is catching up |
| A transfer may exceed the budget | Not built. The setting would bound nothing, and a full disk still would |
| The receiver applies changes during the transfer | Not built. It removes the bound, but adds a second apply path at both ends and in the relay. It gains only where the budget is smaller than one shard |

A rewrite restarts a transfer only if it is also interrupted, and then once: `RebuildScheduleTest` interrupts the second attempt three more times, and the shard is sent under twice in all.

## What went wrong

- A restarted receiver can accept a delayed duplicate of a header, and answer with an earlier cursor than the one from which the sender has started. That would leave out rows. Chunks now name the acceptance that they follow.
- The random power losses of `ShardCopiesTest` never fell between a run list and the manifest, so removing the truncation at the cursor failed no test. That case now has its own.
- The new setting made a `cluster.json` of 0.1.0 unreadable at first.

## Limits

- A transfer must end within the log's retention, because the receiver applies no entry before it has all rows. One that cannot is cancelled, so an inconsistent copy never replaces an older consistent state. The next one [tracks writes](transfer-outlasts-log.md).
- Rows are still decoded at both ends. Moving blocks unchanged needs a relocatable run format.
- A standby follower that lacks a part of the copy when it is activated takes a whole snapshot.

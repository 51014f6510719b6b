# Resuming a site copy

The [durable transfer](durable-transfer.md) has replaced this mechanism.

## Problem

One shard of 31 million rows needs 8 to 41 minutes to cross the link, and one election started that again ([scale](scale.md#a-copy-that-could-not-finish)).
`CopyResumeScheduleTest` injects one fault at about 70% of a copy, and counts the bytes that cross the link, as a multiple of the shard's values. Without a fault that is 1.17.

| Fault | Before | After |
| --- | --- | --- |
| Link cut for 2 s | 1.18 | 1.17 |
| Link cut for 8 s; a transfer times out after 5 s | 1.95 | 1.21 |
| Primary's leader paused, with an election | 2.02 | 1.21 |
| Primary's leader loses power and restarts | 2.00 | 1.21 |
| Standby's leader paused, with an election | 1.17 | 1.22 |
| Standby's leader loses power and restarts | 3.12 | 1.21 |
| Standby's follower loses power and restarts | 1.17 | 1.17 |

Four of these faults in one copy cost 1.33. Eight random ones, which overlap each other's recovery, cost 1.28 to 2.41 over 30 seeds, with equal digests at both sites in all.
The paused standby leader now costs a little more on the link. Before, the transfer continued to the deposed leader, which had to be elected again and relay the whole shard to its followers.

## Options

Only the last was built, so the others have no numbers.

| Option | Covers | Why not |
| --- | --- | --- |
| A longer transfer timeout | Link cuts | A dead receiver would hold a copy permit and the sender's files for as long |
| A deposed leader continues its transfer | Elections at the primary | Not a killed leader, which is the usual fault |
| The standby's leader keeps its relays open, and swaps the source | Everything at the primary | Nothing at the standby |
| Durable partial copies and retained changes | Also rolling restarts | Needs a new disk format, and a stream that is read from disk |
| **Continue after a key, from any leader to any leader** | All seven rows | |

## Why it is safe

A copy never was a snapshot. It has the state at a position P, and rows from P or later. The standby then replays every change after P, and each is a blind put or delete.
So the rows may come from several exports, if these conditions hold:

1. **Each export is at P or later, and its sender retains every change after P.** The standby's acknowledgements name P, so a new leader does not trim past it.
2. **No key range is left out.** A sink accepts a cursor only at or before its own last key, and ignores the keys that it has.
3. **All exports have had the same rewrites.** None was pending at P or is pending on the sender, and none has begun since. Otherwise replay would translate a row twice.
4. **No verification mark that is still awaited lies between P and an export.** A leader logs marks only while it streams, and never resumes a copy from before that.
5. **The standby has not advanced since the copy began.** Otherwise its log may name another staged copy, which staging this one would delete.

Followers receive each chunk up to 17 chunks after their leader. The leader therefore offers a cursor 20 batches old, which they accept too. One that is further behind gets the staged files at the end, as before.

A restarted node has neither the retained changes nor a partial copy, and as the preferred leader it took its shard back within seconds. A leader now keeps its shard until the copy has ended.

## Limits

- A node that restarted during the copy can still win an election, and then starts the copy again. So a rolling restart of a site does.
- A copy that outlasts the retained changes still runs to its end before it is repeated.
- The random simulator's shards are a few chunks long. The resumption of long copies is covered by `CopyResumeScheduleTest` and `CopySinkTest`.

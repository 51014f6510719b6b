# Copying and inspecting away from the leader

## Problem

A shard's leader serves its requests, and it also sent the site copy and inspected every row. On separate machines, the node with the hottest key ended its copies up to 47 s after all others ([scale](scale.md)).

## Design

**The standby's leader inspects** (c600598). It has no requests and no backfill, so choosing it needs no measure of load. Its result counts only if its digest equals the leader's.
Every repeated mark names the primary's leader, so a failed inspector costs one more scan.

**A follower may send the copy** (2ec9d38). While a copy waits, the leader asks its followers every 100 ms. It accepts an offer with twice its own share of background work, or with an equal share if it cannot start itself.
Any replica could already complete a transfer, so the receiver is unchanged. Three rules are new:

- After a crash, a follower's files may be ahead of its position. So an order names an offer of the current process, and the end of the leader's log after that offer, which the follower must reach first.
- An order expires after 1 s. After a failure the leader makes the next attempt.
- A cancellation is sent at once. With expiry alone, a copy finished after its rollback, and `interruptedCopyIsDeletedAfterARollback` failed.

Always copying from a follower was not built: with balanced leaders, the busy node is a follower twice as often.

## Measurement

As in [translate-once](translate-once.md), with 500,000 rows. To stand for the busy node, one of the three primary nodes had a quarter of a thread and the others one. The variants alternated, and the checker passed.

| Variant | Seconds |
| --- | --- |
| The leader does everything | 16.4, 16.8, 17.2 |
| The standby inspects | 15.2 |
| Followers may copy | 16.0 |
| Patches, and the standby inspects | 12.4, 13.9, 13.8 |
| All three | 12.1, 13.0, 13.2 |

Both are kept. With equal nodes neither changes the time or the CPU per row.

Followers' copies gain only 0.3-0.9 s here, because the slow node must still rewrite and hash its own replicas. **The case that they are meant for, a node whose network is saturated, was not measured.**
A copy that the leader has begun stays with it, so that case gains fully only if the node's share is low.

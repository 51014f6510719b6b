# A declined order ended the delegation of a site copy

**Found by:** an independent tester, in both runs of `dovetail` on 42 machines. It affected 18 and 37 of 64 shards, with no fault.

**Symptom:** a leader logged "the copy of shard N failed after 0 bytes" for several shards at once, and then sent all of them itself while its followers idled.

**Cause:** a follower with one free permit offers it to every shard that asks. It answered the orders that came too late with `FAILED`.
The leader takes that for a follower that cannot reach the standby, and stopped asking.

**Fix:** the follower declines with an `UploadCancellation`, and the copy goes back to waiting. No wire format changes.
A leader that cannot start also accepts an offer with a lower share than its own. The old rule left such a follower idle, although shares of equal nodes differ by chance.

**Rejected:** reserving the permit with the offer. Each shard asks two followers every 100 ms and uses at most one, so reservations would keep permits from the followers' own shards.

**Test:** `CopySchedulingTest.followersSendTheShardsWhoseOrdersTheyOnceDeclined`. Without the fix, 12 of 18 shards are copied beside a stalled node instead of 16.

# A recovered node never got its shards back

**Found by** an independent tester of overload.

**Symptom.** A node that had [been behind](node-behind-on-requests.md) led nothing, and stayed in the status, while its mirrored requests were not answered within 50 ms.

**Cause.** It accepted each shard for 12 s, and the leader's warm-up gives up only after 15 s. One large batch fills the mirror's window, so bursts of them fail the test on any node.

**Fix.** From 30 s after its hold, the node accepts each shard for 25 s, still one at a time. If it falls behind again, the hold doubles as before.

**Rejected.** Ignoring the requests that the window skips would pass a cold replica that serves a fraction of the load.

**Test.** `SlowNodeScheduleTest.shardsWhoseMirroredRequestsAreNeverServedReturnOneAtATime`.

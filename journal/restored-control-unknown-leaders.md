# Restored control nodes did not hear later shard leaders

**Found by** an independent test of the row store's restores.

**Symptom.** The control nodes were restored from before the replacement of all the primary's store nodes, which kept running. Status listed the removed nodes, omitted the serving ones, and said `no reporting leader`. Rows were served.

**Cause.** A control leader sends its first order only to the nodes of its own map. The other nodes kept reporting to the previous leader under the previous term, and those reports were dropped.
Only a primary shard leader's report starts the [adoption of a later membership](restored-control-membership.md).

**Fix.** Each store node asks one control node per second whether it leads a later term. Only such a leader answers, with its order.

**Rejected.** Answering a report of an earlier term helps only if the same control node leads again. The existing `Fetch` is answered by every control node, so a learner with an abandoned log could spread its map.

**Test.** `RestoredControlLogScheduleTest.restoredControlLogAdoptsAMembershipOfOnlyLaterNodes`.

**Cost.** One small message per store node and second, beside its four heartbeats.

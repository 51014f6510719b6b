# Restored control nodes do not hear later shard leaders

**Found by** an independent test of the row store's restores. It is open.

**Symptom.** The control nodes were restored from before the replacement of all the primary's store nodes, which kept running. Status listed the removed nodes, omitted the serving ones, and said `no reporting leader`. Rows were served.

**Cause.** A control leader sends its first order only to the nodes of its own map. The other nodes keep reporting to the previous leader under the previous term, and those reports are dropped.
Only a primary shard leader's report starts the [adoption of a later membership](restored-control-membership.md).

**Workaround.** Restart the primary site's store nodes. A starting node asks every control node for an order.

**Possible fixes.** Neither has been attempted.

- Answer a report of an earlier term with the current order. That helps only if the same control node leads again.
- Let `ControlLink.pollNextPeer` also poll the control nodes. That adds permanent traffic from every store node, and needs a full run of the fault tests.

**Tests.** `RestoredControlLogScheduleTest.restoredControlLogAdoptsAMembershipOfOnlyLaterNodes` is the expected failure, and `restoredControlLogAdoptsLaterNodesAfterTheirRestart` checks the workaround.

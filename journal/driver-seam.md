# The interface between the orchestrator and a database

## Problem

The orchestrator placed the row store's replicas, read its voters and disks, and stored its shard map. No other database could plug in.

## Decisions

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is the placement stored? | In a Raft group of the store's own; as opaque bytes in the control log | The control log. A second group would need its own voters at both sites. The entry of 0.1.0 is converted when it is read |
| One membership, or one per role? | Control nodes in the orchestrator, and store nodes in the driver; one list | One list. Store nodes need the control nodes' addresses under the same version, and `node add`, `drain` and `remove` would otherwise be written twice |
| Who evaluates `quorum` and `saturation`? | The driver returns finished gates; it returns a `ShardHealth` per shard | `ShardHealth`. Which site those gates check depends on whether a rollback leaves an overloaded site, and that rule is the same for every database. `translators` and `disk-space` are the driver's gates |
| How does an installation fail? | An error result per call; a list of problems | The list. An epoch is already committed, so the driver can only retry, and the orchestrator has nothing to do with a result but show it |
| When is a catalog read? | By each leader; once, with the table stored beside the goal | Once. Every leader then plans the same step without blocking its loop |
| One interface or two? | Everything in `ShardDriver`; `DatabaseDriver` beside it | Two. The store's gates then run unchanged over the orchestrator tests' scripted shards, with no forwarding class |

The orchestrator's tests still use the store's driver, in test scope, so that their assertions stayed as they were.

Most of `plan`'s tests use the address translator, which now depends on `plan`. They moved to `testing/plan-tests` to avoid the cycle.

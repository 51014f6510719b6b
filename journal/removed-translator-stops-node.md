# A node could not start without a translator that no migration used

**Found by:** an independent test of the operator's tools.

**How it showed:** After the translator's jar was removed, the nodes of a former standby exited at every start, and so did a node that had been down during contract.

**Cause:** A replica compiled the plan of its stored epoch, and of each epoch and rewrite in its log, and a failure was fatal.

**Fix:** A plan that does not compile is an error only when it is used, or when its epoch is the current one. Until then the replica verifies nothing and answers no mirrored request. One that reaches a rewrite which it cannot run asks for a snapshot.
If every voter does, the node exits with the translator's name: an independent test found that the first fix reported empty disks there.
A test run on an overloaded machine then showed a race: a node that heard a former standby before the control leader took that outdated epoch for the current one, and exited. It now waits for an order, and the test forces that schedule.

**Tests:** `RemovedTranslatorIT`.

**Rejected:** deleting such a replica. A jar that is missing on every node by mistake would delete the shard.

**Cost:** a node that lacks a current translator now exits when it learns the epoch, just after its start.

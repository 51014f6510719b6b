# Contract did not wait for a disconnected replica's old snapshot

**Found by** an independent reviewer, in [the design of the wait](postgres-replica-snapshot-barrier.md).

**Symptom.** A replica without a slot or an archive is disconnected at contract, while the primary has a snapshot from before the conversion. The gate opened. After the replica had replayed contract, its old transaction could read null in the new columns.

**Cause.** The gate waited for the freeze that ends such transactions only if the primary showed some replica.

**Fix.** It always waits.

**Cost.** Without any replica, contract waits for a transaction that began before dual-shape. In the same database that is a dump, since the conversion's gate has waited for the others. A write transaction of that age in another database of the server can hold it too.

**Test.** `ReplicaReadsIT.replicaThatIsDisconnectedAtContractReadsNoNull`. Without the fix it fails at the open gate, so the null itself was not observed.

# A cutover stopped the reverse stream for 5 s

**Found by** an independent tester, who stalled a WAL sender for 400 ms at the seal, and by reading the servers' logs of `postgres-64-shards`.

**Symptom.** After the command had returned, a write took up to 4.5 s to reach the standby, and the next cutover waited at its gates.

**Cause.** The seal and the opening each change a subscription's publication, which restarts its apply worker. PostgreSQL starts a worker at most once per `wal_retrieve_retry_interval`, unless the last one exited for such a change.
So a new worker that ends costs 5 s. There are two ways to that.

1. **The seal ended it.** The seal ends a worker that has not restarted, because that one would skip the other site's writes. It read the pid after its commit.
   On a busy machine the new worker had started by then, and a repeated seal always found the new one. That happened to 8 shards in 7 of 21 cutovers, with no fault.
2. **The old sender still had the slot** when the new worker asked for it. The same run had no such case.

**Fix of the first.** The seal reads the pid before its commit, and a repeated seal keeps it. Since 16.11 and 17.7, a starting worker locks its subscription before it reads it, and the seal's `ALTER SUBSCRIPTION` holds that lock until the commit.
So a worker that has no pid by then gets the new publication. Older versions lack that lock, and keep the earlier behavior.

**Test.** `StreamRestartIT.repeatedSealKeepsTheNewWorker`.

**The second is open** (`StreamRestartIT.newWorkerWaitsForAStalledSender`). Only a superuser can shorten the interval, and only `DROP SUBSCRIPTION` or a running worker can reset it. The new worker would have to wait for the old sender, which only the other server sees.
These designs were checked against PostgreSQL's source, and not built.

| Design | Why not |
| --- | --- |
| Change the publication before the pause, and wait there for the new worker | The open primary would apply [a write that evades the standby's fence](postgres-standby-write-reaches-primary.md) for as long as the gates hold the command |
| Disable the subscription, and enable it once the slot is free | The reverse stream would need a control leader to start, and be later in every cutover. At the open site, a disabled subscription voids the verification |
| Hold the subscription's lock until the slot is free | It needs a further session at each site inside the pause, and races with the new worker |
| `post_auth_delay` in the subscription's connection | Its unit is a second, which every cutover and refresh would pay |

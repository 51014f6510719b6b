# A fault inside a cutover can leave both sites closed (open)

**Found by** a review of the project's documented limits.

**Symptom.** Writes stop while a database, the only control node or `twoshape route` is down inside a cutover. libpq with several hosts does not find the primary. No pause had been measured.

**Cause.** After the decision, the target may already have accepted writes. libpq tries the next host after a failed connection, but not after a refusal.

**Fix.** In part. No [step of the driver](postgres-both-sites-closed.md) or [router](postgres-router-leaves-pool-paused.md) keeps the sites closed once the fault ends, and a [standby can be dropped](postgres-leader-crash-strands-copy.md) as status says.

**Test.** `PostgresMoveFaultsIT` kills and pauses each component at a seal, under recorded writers, and prints the pauses. In three runs on a busy machine they were 103-212 ms without a fault, and up to 1.3 s with one, or 2.1 s while a killed router restarted.
In `MoveKnownIssuesIT`, `someSiteOpensIfTheTargetStopsAfterTheDrain` and `libpqWithBothHostsFindsThePrimary` are expected to fail.

**Why the rest has no fix.** A target that has stopped looks like one that is cut off and open, so reopening the source could give two writable sites.
libpq would skip a standby that accepted read-only sessions, but such a standby serves stale reads to every other client.
libpq also moves on after a connection failure or `cannot connect now`, but only the whole server can answer so, never one database.

**Why a new copy stays manual.** After a lost slot or a detach, the operator drops the standby's database, as status or `plan check` says. A slot is typically lost in a failover,
and that copy may then be the only one of the commits that the failover lost. So the driver deletes none.

**Since 0.5.0,** a stopped database is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove). In place of an expected failure, `targetThatStopsAfterTheDrainOpensAtItsRestart` checks that the source stays closed, and that the target opens.

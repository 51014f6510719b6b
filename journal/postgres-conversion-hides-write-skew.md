# Conversion let a write skew commit under `SERIALIZABLE`

**Found by.** An independent tester.

**Symptom.** Two serializable transactions each took one of two rows off duty, and both committed, if the driver converted or refined one row between their reads.

**Cause.** PostgreSQL keeps a predicate lock on the row version that was read, and needs the next writer to be serializable too. The driver wrote under `READ COMMITTED`.

**Fix.** Just before its commit, each update looks for a predicate lock in the database, or for a role or database whose default level is `SERIALIZABLE`. If it finds one, it is undone, and that converter uses `SERIALIZABLE` from then on.
Such updates run one at a time per database, and lock the table before their snapshot, because they also read its catalog.

| Option | Why not; reasoned, not measured |
| --- | --- |
| Always `SERIALIZABLE` | A batch's predicate locks are promoted to the whole table, so parallel batches abort each other. A row that clients keep updating could never be refined, because a wait for its lock always ends in `40001` |
| Look for predicate locks before the update | The window would be the whole batch |

**A bug of the first version.** An independent tester kept one serializable transaction open. Each batch's predicate locks then stayed, and after a million rows serializable clients of other tables failed with "out of shared memory".
A batch now waits while half of the server's predicate locks are in use, and status says so (`PredicateLocksIT`).

**Cost.** Each update reads `pg_locks`. In a database with serializable clients, conversion writes on one connection, and a row that is locked without a break waits for its refinement.

**Open.** A serializable transaction holds no predicate lock until it reads a table, and nothing else shows it. If it took its snapshot before the driver's commit, and no other client has shown that level, the skew still commits. A default level for its role closes that gap.

**Failed attempts at that gap.**

- With `SERIALIZABLE` for every update, the skew failed as it should. But a row that clients keep updating was never split (`RefinementRaceIT.rowThatClientsKeepLockedIsSplit`), and every database would convert on one connection.
- A `SERIALIZABLE READ ONLY` transaction takes predicate locks only while a serializable writer has a snapshot, so it can detect one. That worked in plain SQL, but it also reports the server's other databases.
  It needs a transaction of its own, so it would precede the update, and miss a snapshot that is taken during the update. That shortens the gap without closing it, and was not built.

**Test.** `ConversionEffectsIT`, with an expected failure for the gap.

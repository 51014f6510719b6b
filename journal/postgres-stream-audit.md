# Proving the stream from the WAL, and commit markers only before a seal

## Problem

In release 0.3.0, each write transaction of a move inserted a [commit marker](postgres-reconnects-starve-rollback.md). The marker had two jobs. Both sites counted the markers between
two heartbeats, which proved that the stream had missed no commit. Its deferred trigger also took the lock that keeps a seal from [interrupting a commit](postgres-seal-interrupts-commit.md).

A prototype measured the price on PostgreSQL 18, as medians of five runs:

| | With markers | Without | Bare table |
| --- | --- | --- | --- |
| Update, µs | 325 | 203 | 33 |
| Insert, µs | 385 | 261 | 26 |
| Writes that the standby applies per second | 8,100 | 11,400 | 48,900 |

The marker alone cost four times as much as the write. Neither job needs it in steady state: a commit can be missed only across a reconnect, and interrupted only in a seal.

## The audit

An apply worker has one connection, so nothing else can consume its slot between two heartbeats that it applies. A trigger on the heartbeat notices when the previous one came through another
worker, and queues an audit. That needs no control leader. The leader then decodes both sites' WAL from a second slot, between those two heartbeats. The standby's commit records store the primary's
LSN and commit time as their origin, so the two lists must have the same count and hash. Any other result, and any slot that cannot be read, invalidates every table's verification. The drain waits for a pending audit.

`ALTER SUBSCRIPTION ... SKIP` can lose a commit without a reconnect. The driver's role cannot read the `xmin` of `pg_subscription`, so the trigger also watches the server's count of that catalog's updates.
That count is shared by all databases, and a new leader updates each subscription's password, so each new term audits once.

The prototype's audit took 65 ms in the median, and 0.6 s for 66,000 commits. Advancing a slot took 3 to 5 µs per write. Each advance reads from the slot's restart position, which PostgreSQL moves every 15 s,
so the leader advances no more often than that.

The product differs from the prototype in four ways:

| Case | Prototype | Product |
| --- | --- | --- |
| A cutover restarts the reverse stream's worker | Untested. Each rollback would wait for an audit | The handover's heartbeat precedes every client's commit at the new primary, so it queues no audit and deletes the older ones |
| A new table is being copied | Untested. The apply worker skips that table's commits, so the lists differ | Only commits to tables that were ready at the first heartbeat count. The other tables are invalidated by themselves |
| The slot is created | A new slot waits for every open transaction of the server | A copy of the stream's slot starts at once |
| An upgraded server has too few slots | | It gets no audit slot, and each reconnect repeats the comparison |

A clean restart of either server now needs no new comparison, because the audit covers a restore. A crash still does, because it erases the counts of dropped origins and of conflicts.

**A false alarm.** In a run with 64 shards, two shards were compared again just after the cutover. The new standby still had audits from its time as the primary, and the leader took them before the handover's
heartbeat had deleted them. The auditor now waits for the handover's epoch (`StreamAuditIT.reconnectOfTheReverseStreamBeforeAHandoverInvalidatesNothing`).

**Heartbeats.** A heartbeat follows each commit within 40 ms, and the markers had shown whether there was one. The server's snapshot changes with every database's commits, so idle shards on one server would wake each other.
`pg_stat_activity` misses a session that commits and ends between two polls. The count of transactions that the stream's slot has decoded has neither fault.

## Markers before a seal

Once the other checks of a waiting cutover pass, the leader sets a sequence, which the fence trigger reads at any isolation level. Each later writer inserts an unlogged, unpublished marker for the unchanged commit lock.
In six forced races of the prototype, the four marked commits applied nothing. Both unmarked ones applied although their clients got an error. So a gate waits for the writers that were already open, and a seal
never signals one. Under 24 clients, that wait took 9 ms in the median and 36 ms at most.

This changes behavior: an old open write transaction delays a cutover, where 0.3.0 ended it. The gate names it, and `--force` ends it.

## The fence

The fence trigger remains in every write statement. These are medians of seven alternating runs of a one-row update, in µs of the backend's CPU, at a load average of 60 to 100 on 32 cores. Single runs varied by a factor of two.

| Fence | First series | Second series |
| --- | --- | --- |
| None | 31 | 21 |
| Three queries, as in 0.3.0 | 52 | 31 |
| One query, with the timeline evaluated at planning | 44 | 24 |
| The same, and the test for the apply worker only after it (chosen) | | 22 |
| A sequence as the fence, and one query for origins | | 22 |
| One query without the scan of `pg_replication_origin` | 40 | |
| A sequence as the fence, and no query | 35 | 26 |

The first series had five runs. Only dropping the scan of the origins gains clearly more. That scan finds a write under an origin that is [dropped before any inspection](postgres-dropped-origin-loses-rows.md), so it stays.
Running it only for roles that may set up an origin was rejected, because a `SECURITY DEFINER` function evades that.

## The standby's row triggers

`ENABLE ALWAYS` triggers run in the apply worker too, and `UPDATE OF` fires for each applied row. With 0.3.0's `WHEN` conditions and no markers, an applied update took 87 µs, and 23 µs with plain `ENABLE`.
The conditions are gone now. At a load average of 32, the eight triggers of the address example take 53 µs against 23.5 µs, so one shard applies about 19,000 writes per second, where Dovetail has 940.

Switching the modes at the standby was not built. A changed mode counts as a bypassed trigger, which starts a repair. The switch back would also change the catalog's hash just before each seal, and would have to precede any promotion.

## Peak throughput

The target is 75% of the bare table's peak, through the same route. Two clients ran the main job's mix in the old shape, as prepared statements, directly at the server and without waiting for the WAL. The load average was 30 to 50.
A move kept 67% and 69% of the requests per second, as medians of three in two runs, in which the bare table itself varied by a factor of 2.6. That is a miss on the least favorable route. PgBouncer's cost per request would be added to both sides, and was not measured.

| CPU per request at the primary, µs | Bare | Move |
| --- | --- | --- |
| The clients' backends | 55 | 91 |
| The driver's sessions, including refinement | 1 | 15 |
| The WAL sender | 1 | 6 |

The fence runs in a fifth of the requests, so it accounts for about 3 µs of the backends' 36.

## Rejected

| Option | Why |
| --- | --- |
| Comparing the origin's position with the slot's | They differ without a loss, and the driver cannot read the origin's |
| Triggers that stop a started backup of the standby | It still consumed an update of a missing row |
| The commit lock through a `WITH HOLD` cursor | `CLOSE ALL` removes it, and `PREPARE TRANSACTION` fails |
| A deferred trigger on the application's tables | It breaks `TRUNCATE` after a write |
| A minimal marker with the lock | 10 to 33 µs, and it has neither the count nor the handling of `SET CONSTRAINTS` |
| Comparing the rows with a newer `xmin`, and the counts | It scans every table. Not built |

## Cost

Each shard needs a second slot at each site. Without a control leader, that slot retains WAL up to `max_slot_wal_keep_size`, about 520 bytes per update.

**Tests.** `StreamAuditIT`, `CommitMarkerIT`, `MoveSealIT` and `MoveCommitRaceIT`.

## The origin of a disabled subscription

An independent test disabled the primary's own subscription, took its replication origin, and wrote a row. The stream and the audit both skip such a commit, so the
cutover lost it; the markers' count had caught it. A write now counts itself in a sequence while a subscription of its database is disabled, which makes the tables be
compared again. That adds one catalog scan to the fence, which was not timed. `pg_replication_origin_session_is_setup()` would be exact, but needs a superuser's grant.
A superuser who ends the worker and takes its origin before it restarts is still unseen.

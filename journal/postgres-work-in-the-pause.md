# The driver's work inside a PostgreSQL write pause

## Problem

With 300 tables and 300 sequences and no link, a seal took 154 to 168 ms until the target had drained, and opening the target took 13 ms more. The whole pause may take 250 ms, of which the link needs 90.
These statements ran in sequence, most of them at both sites:

| Statement, 300 tables and sequences | First call in a session, ms | Later calls, ms |
| --- | --- | --- |
| The catalog's hash | 39 | 15 |
| Every table's fingerprint | 28 | 22 |
| Reading the sequences | 24 | 11 |
| Writing them, which ran twice | | 3 |

Each cutover moves the control voters, so each seal ran in new sessions.

All figures are from a shared machine of 32 cores with a load average between 30 and 120. Trust the ratios.

## Changes

| Change | What it removes from the pause, from the table above |
| --- | --- |
| The preflight checks the fingerprints in the seal's own session, which remembers one hash of all their inputs. A seal checks them again only if that hash differs | 22 to 28 ms at each site |
| The same call fills that session's caches | The difference between a first and a later call |
| The target hashes its catalog while it waits for the marker | 15 ms |
| The source hashes its catalog after the marker's commit. A drain then counts only with the source's report | 15 ms, up to one round trip of the link |
| One query reads all used sequences | A part of 11 ms, which was not timed by itself |
| The handover writes the sequences again only in another session than the drain's, because only a restart resets them | 3 ms |
| The target waits 500 ms for the marker in one call, instead of 200 ms | A round trip and a hash, in a seal that outlasts the call |

The same seal now takes 29 to 54 ms until the drain, and 6 to 13 ms to open, at four times the load. The hash still grows with the catalog, and is hidden only while it is shorter than the link's round trip. Reading and writing the sequences still grows with their number.

A database that refuses a seal for good, for a changed catalog or a silent router, now has it aborted at once. The abort used to wait for the drain timeout of 800 ms.

**Rejected.** The statistics' counts of catalog changes would replace the hash with constant work. But a session reports them up to 10 s late, and a seal ends no superuser's session, nor one that changes a role from another database.

## Round trips

From the moment at which the routers pause, a cutover from the applications' site crosses the link six times, which is three round trips: the marker, the target's report, the order to open, the notification of the routers, the write and its answer.
The leader sends one statement per step and database. A rollback to the applications' site crosses it four times: the routers' acknowledgement, the marker, the report and the order. It first waits for the transactions that are crossing the link.

## Measured

Four shards at 620 requests/s in all, with two tiers of PgBouncer and a 30 ms link, in two runs of 9 and 5 cutovers: the longest write took 154 to 383 ms, with a median of 204 and 273 ms. The load average was 50 to 85, so the target of 250 ms is neither met nor refuted.
The first cutover took 341 and 273 ms. In the second run, the source's time was divided as follows:

| Step | ms |
| --- | --- |
| Waiting for the routers, whose transactions cross the link | 15 to 145 |
| Revoking `CONNECT` | 2 to 4 |
| Ending the sessions | 2 to 25 |
| The marker, with the sequences | 2 to 7 |

64 shards could not be timed: with that run the machine's load average reached 200.

**The next bottleneck with many shards per machine.** Each site changes its subscription's publication during a cutover, which restarts an apply worker and a WAL sender. One restart takes 25 to 36 ms of CPU, so 64 shards need over 3 s of CPU.
No write waits for it. Disabling the subscriptions until the pause has ended would move that work, but the reverse stream would then depend on a control leader that outlives the handover. It was not built.

## The target's pages

1,000 reads of random rows among 500,000, at the standby, on a disk:

| State | ms | Pages read |
| --- | --- | --- |
| After the copy and its verification | 18 | 0 |
| After a restart with an empty page cache | 216 to 237 | 1,750 to 1,771 |
| The same, 10 s after the restart, with the warming below | 14 to 17 | 0 |

So a first cutover needs no warming of its own. A restart does, all the more since a [clean restart no longer repeats the verification](postgres-stream-audit.md). `pg_prewarm` needs a superuser to install it, and nothing tells the driver's role which pages are in use.
The driver therefore reads whole tables in key order, as far as they fit `effective_cache_size`. It warms no secondary index and no TOAST table.

**Tests.** `SealWorkIT`, `StandbyWarmerIT` and `CutoverTest.refusedSealIsAbortedWithItsReasonBeforeTheDrainTimeout`.

## Costs that grow with the sessions

Ending a session takes about 1 ms. Ending a backend and starting its replacement costs about 20 ms of CPU time.

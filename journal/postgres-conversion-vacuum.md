# Vacuuming a table beside its conversion

**Problem.** In `postgres-local`, conversion took 122 s with a write p99 of 565 ms, 12 sessions waiting for `WALWrite`, and a third of the cores idle.
[Earlier runs](postgres-migration-time.md#a-large-shard) wrote about 200 MiB/s to a disk that sustains 240 MB/s, or 6 kB per row. So the bytes limit both the time and the latency there.

**Method.** One shard of that scenario, with 2.5 million rows and 4,840 requests/s, ran on 8 reserved cores. The disk was shared with other work, and the host withheld up to 19% of the cores' time.
`pg_stat_activity` was read ten times a second, `pg_stat_io` every 2 s, and the pacer logged each window. The byte counts are reliable, and the times are not.

## Where the time went

This is one run before the change. The level is the pacer's number of busy connections. The limit is the phase's time if the work had used the cores that were idle before it, about five.

| Phase | Seconds | Mean level | The driver's sessions on a core | Idle cores | Limit, s |
| --- | --- | --- | --- | --- | --- |
| Conversion | 43 | 3.1 | 1.9 | 36% | 16 |
| Copy, until the stream has caught up | 52 | 1.6 | 0.5 at the standby | 40% | 6 |
| Verification | 16 | 2.0 | 1.4 at both sites | 28% | 5 |
| Loss scan | 7 | 1.9 | 0.7 | 45% | 1 |

The cores were idle because the pacer held the work back. Each stall of the disk sent it to its minimum, from which it needs about 8 s to return.

After the conversion, **autovacuum read the doubled table, logged 1.3 GB and dirtied 2.2 GB,** over 70 s. That overlapped the copy, the verification and the first cutover, or the later cutovers in another run.
Conversion's second read prunes the old row versions, but only a vacuum makes their space reusable.

## Options

The bytes are the primary's, in MB, from expand until after contract. They include the clients' writes.

| Design | WAL | Pages written | Growth of the files | Sum | Conversion, s | Worst write p99 in conversion, ms |
| --- | --- | --- | --- | --- | --- | --- |
| No vacuum, two runs, of which one has the counts | 4,716 | 3,203 | 1,279 | 9,198 | 43, 47 | 257, 135 |
| Autovacuum's throttle, and a break of twice the vacuum's time | 4,869 | 3,429 | 918 | 9,216 | 56 | |
| Only reads are throttled, and the break is as long as the vacuum | 3,978 | 1,719 | 392 | 6,089 | 74 | 48 |

With autovacuum's throttle a vacuum took 3 s, so it reached a page after a checkpoint had written it. It then had to dirty more pages, was throttled more, and fell further behind.

The last design was not kept either. In a table with scattered updates, its first vacuum would write every page at full speed. **The chosen one throttles reads and newly dirtied pages, but not the pages in memory.**
A vacuum that keeps up then hardly sleeps, and one that does not is no faster than autovacuum. It ran once against the old code, with 1.5 million rows and only until the conversion's end:

| Design | WAL | Pages written | Growth | Sum | Conversion, s |
| --- | --- | --- | --- | --- | --- |
| No vacuum | 2,574 | 1,252 | 763 | 4,589 | 75 |
| The chosen one | 2,104 | 648 | 250 | 3,002 | 96 |

**Each run with a vacuum converted more slowly than the run without.** In that pair, the pacer's level followed the steal time of 1 to 19%, and it was already low before the first vacuum in the others. But a cost of the vacuum is not excluded.
Without clients and the pacer, it cost no time: `time-bulk-work` converted 138,000 and 153,000 rows/s with it, and 121,000 and 152,000 without, in alternating runs.

| Not built | Why |
| --- | --- |
| `INDEX_CLEANUP off` | Pages with dead line pointers never become all-visible, so each vacuum would read the whole converted part again |
| A vacuum inside the conversion's round, as in the copy | All workers would wait for it |
| Several passes over each page, so that updates stay in the page | Each pass must wait for the oldest snapshot, and a row grows by 40% |
| `wal_compression` for the driver's sessions | It needs a further grant, and covers only the page images, which are a third of conversion's WAL |

## The lock

A vacuum's lock blocks DDL, and clients queue behind that DDL. PostgreSQL cancels only autovacuum for it. So a second session looks for a waiter every 100 ms, and cancels the vacuum.
It also does so when the conversion ends or pauses, so no such vacuum runs in a cutover. The gate `table-lock` ignores it. `ConversionVacuumIT` tests the cancellation and the gate.

**Costs.** Two more connections at the primary while it has spare ones, and up to half of a core, because each vacuum reads all indexes. If the control node freezes, its vacuum runs to its end or until the next worker ends its sessions.

## What stands in the way

- **The pacer cannot tell its own effect from noise.** Under steal time, the p99 was 6 to 9 ms at levels of 0.3 and 3 alike, and the level stayed near 1. It rises by 20% per window and falls by 15 to 50%, so noise in a third of the windows holds it down.
  No other reference was tried, because it needs alternating runs on a quiet disk.
- **The first cutover paused for 884 to 1,130 ms, and later ones for 440 to 590.** Closing the source took 330 and 390 ms against 170, with all cores busy, and opening the target 113 against 45. Autovacuum and the checkpointer slept in nearly all samples of those pauses.
- `postgres-local` itself has not run with this change.

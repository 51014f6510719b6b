# Purging by deleting files

## Problem

At the full load on one machine, purge took 31-43 s of a 63-93 s migration, and raised write p99 to 250 ms. It rewrote every whole row on six replicas
to remove about 45 of its 360 bytes. That was six of a migration's twelve row writes.

## Options

| Option | Purge writes | Cost to requests | State |
| --- | --- | --- | --- |
| Rewrite into a new generation | The whole row | None | Kept as the fallback |
| A store per shape, and one for shared columns | Nothing | Twice per read and 2-3 times per update, also after the purge | [Prototype](migration-layout.md) on RocksDB |
| A companion file, with an offset in each main entry | Nothing | A second read in the old shape, until contract | Not built |
| A companion file that is itself a run, with keys and an index | Nothing | The same, and a second index lookup | **Chosen** (8295ddb) |

The earlier prototype needed the old column to be stored apart from the start. Backfill removes that need: it rewrites each row anyway, and can split it on the way.

Offsets would have cost about 16 bytes per row, by count. Repeating the header, the key and an index slot costs about 33 with 16-byte keys, and 5.3 more bytes of heap.
In return there is no new file format, and a purged run is an ordinary run with no dead offsets.

## Results

`testing/benchmarks/run StorageEngine DIRECTORY 10 157000 560 MAPPED_MIB`, without its put phases: 360-byte rows, uniform keys, files in the page cache.
CPU µs per row, over three runs with mapping and three without.

| Operation | Whole records | With companions |
| --- | --- | --- |
| Backfill's scan and load, without translation | 0.56-0.71 | 1.09-1.26 |
| Purge | 0.56-0.71, plus removing the cells | 0.035-0.060 |
| Scan | 0.22-0.24 | 0.24-0.28 |
| Get by system call: new shape | 2.1-3.1 | 2.3-2.9 |
| Get by system call: old shape, or before a write | 2.1-3.1 | 3.9-5.8 |
| Mapped get: new shape | 1.3-1.8 | 1.6-1.7 |
| Mapped get: old shape, or before a write | 1.3-1.8 | 2.8-3.2 |

The wrong guess was that backfill splits for free: it pays about 0.5 µs per row, nearly the engine CPU that purge saves. The gain is in disk bytes and elapsed time.
By count, a row's six replicas now write about 2.5 KB instead of 4.2 KB, which is 41% less and not half. Until contract, the files are 9% larger.

Two clusters of 3 million rows ran side by side, each with six store nodes on 16 cores and 124,000 requests/s. Their purges took 1.8 and 1.9 s, with no violation.

## Decisions

- **The splitter belongs to the generation.** It is in the run list and in the export stream, and is set before the first row. No run can have been split under another plan,
  so rollback and a second attempt need no special case, and nothing is split between expand and backfill.
- **An unconverted record goes whole into the companion.** The first design put it in the main file and counted it. But a crash or a truncation leaves unlisted bytes in a
  file, where such a record would have outlived both its count and the purge.
- **The drop needs no checkpoint before it.** To an older checkpoint or a running copy, a purged row is like any later write, which log replay reaches.
- **It needs one after it.** Otherwise a restart would replay old rows after the purge was reported finished. A crash between the two falls back to the rewrite.
- **Snapshots are spilled before the drop.** A later spill would have written their whole records to a main file that the purge does not wait for.
- **The throttle does not apply.** There is one step, so a cap on rows per second could only postpone it. Some simulated nodes refuse the drop, which keeps the rewrite
  tested, and checks that both paths give identical rows.

## A test that was wrong

`switchFinishesWithoutRepairAfterPowerLoss` failed with `OUTCOME_UNKNOWN` once the additional files had shifted the random stream. The 8 KiB session table had evicted its idle client,
and that is the specified answer. The test now writes from a client that has the old routes but no session yet.

## A fast purge made a known gap likely

A node erased its Raft log only if it was running when the purge ended. With a purge of a few seconds, one restart is enough to miss that, and the old addresses then stayed in the log
until new writes replaced them. Each replica now also starts the erasure when its own state passes the end of a purge, by log or by snapshot.
`nodeThatWasDownDuringThePurgeErasesItsLog` fails without that.

## A restart during the erasure

Which segments were expired was known only in memory. A node that had checkpointed past the purge, and stopped before the last deletion, never repeated the request.
The request is now a record, `SegmentsExpired`, in the last expired segment. Segments go oldest first, so the record lasts exactly as long as there is something to erase. No checkpoint or snapshot starts while it is unsynced.

Two options lost. A marker file needs two fsyncs on the event loop to precede the checkpoint. Erasing at every start needs no state, but discards the log that lagging followers need, after every restart.

**Wrong guess:** that a power loss 0 to 500 ms after the purge would hit the window. All five delays passed without the fix. The test now fails the disk after 0 to 80 operations, and one of its twelve cases fails without the fix.

## Erasing the log delayed writes for longer than the purge did

For 8 s or more after a purge at the full load, the per-second write p99 was 80 to 190 ms while that of reads was 12 to 45 ms. The disk discarded 400 MB/s throughout.
Each node was deleting its 24 log segments and its spare files. So it appended to new files, whose every fsync needs a journal commit, beside the discards. The two causes were not separated.

A full expired segment is now overwritten with zeros and kept as a spare, since the log regrows to the same size. Shorter ones are still deleted: a purge closes the current segment once per replica, and extending each to 16 MiB would take more disk than the log.

| The seconds after the purge, one run each | Write p99 | Read p99 |
| --- | --- | --- |
| Deleting; a quiet host | 80-192 ms | 12-45 ms |
| Overwriting; a busier host | 28-62 ms | 18-30 ms |

The price is about 400 MB of writes per node, and a lagging follower's reads of the log wait while one file is overwritten.

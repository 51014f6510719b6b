# Import, export and other commands

The goal for import is 500,000 rows/s. It is not met: at first, a local cluster with three nodes per site took
104,000 to 159,000. Unless stated, figures are for 2 million rows on an otherwise idle 32-core AMD EPYC virtual
machine, and include start-up. `testing/benchmarks/time-commands` repeats the end-to-end measurements.

## Workers with their own clients

A profile of the command showed two serial threads, the main thread and the client's event loop, each
touching rows that another core had produced. Now up to eight workers each take a chunk or a shard
through every stage, with a client of their own. Three alternating runs, nine nodes per site:

| Variant | Export, JSON Lines | Import, JSON Lines |
| --- | --- | --- |
| One client | 7.1, 5.7, 5.9 s | 15.6, 11.4, 12.4 s |
| Eight workers | 3.2, 2.3, 2.6 s | 12.5, 10.7, 11.1 s |
| And: parallel collector, young generation of at most 1 GiB, huge pages | 2.3, 2.3, 2.4 s | 12.3, 10.1, 11.1 s |

The workers cost export about a third more CPU time. The JVM options mostly save system time: 4.7 to
7.0 s became 2.6 to 3.7 s in an import.

## What limits import

The wrong guess was that the command limits import. With three nodes per site, every node applies every
row on its one event loop, at 4 to 5 µs per row, which allows at most 250,000 rows/s. In a profile of that
loop, RocksDB's single-row puts were 31%, the read of each previous record 27% and codecs 15%. A file also
takes a validation pass before the first write. With nine nodes per site, `--generate` took 14.6, 7.9 and
8.1 s; what limits it there was not established.

| Node options (single runs, three nodes per site) | `--generate` | System time of the event loops |
| --- | --- | --- |
| ZGC | 21.5 s | 26.4 s |
| G1 with transparent huge pages | 11.1 s | 2.5 s |
| And huge pages for `malloc` | 10.4 s | 2.2 s |

This looked like a large gain for G1, but the ZGC run was the first on a new virtual machine, where
touching memory is slowest. Later ZGC runs took 12.6 to 14.1 s, and importing a file took 15.3 to 16.6 s in all three variants.

Batching the puts and skipping the read came later: see [storage-write-path.md](storage-write-path.md).

## Second attempt

Single runs on 11 cores of a shared machine, three nodes per site. The guess that import needs a multi-row write was wrong:
a batch already was one request, one receipt and one log entry.

| Change, for `--generate 2000000` | Import | User time of the command |
| --- | --- | --- |
| Start | 12.9 s | 21.3 s |
| Workers encode each row at once and measure it exactly; one shared client | 10.4 s | 18.3 s |
| And the new storage engine | 12.7 s | 19.0 s |

The import times are within this machine's noise. Time on the clients' event loops fell from 4.9 to 2.2 µs per row, but one loop would still
stop at 450,000 rows/s, so the shared client of e9a2535 was removed again.

An import of 5 million rows took 19.5 s: 256,000 rows/s, and about 290,000 once compiled. Each node's loop was 80% busy, at 2.7 µs per row, a third each for
evaluating its own shards' rows, applying all rows, and moving log entries. The disk, which other work shared, wrote 780 to 930 MB/s.
So 500,000 rows/s needs more nodes and more than one disk, or a bulk load that bypasses the log. That was not built.

HTTP writes were limited by the test's 256 connections, each waiting for its own commit: 40,000 to 47,000/s, against 58,000 to
67,000/s with 1,024 connections. The gateway's four threads used under two cores in an earlier profile, so its code was left alone.

## Third attempt

Each node's loop was 94% busy at 345,000 rows/s, with a flat profile: memtable puts 17%, array copies 16%, building records 12%, and the table of
uncommitted rows about 8%. The three nodes also wrote 2.8 kB per row to the one disk, which allows about 430,000 rows/s. So the two limits are close, and
relieving the loop alone gains little. The goal is still missed.

Three alternating runs against b3d348d. The generated rows are new and compete with the nodes' rehearsal; the file replaces them.

| | Before | After |
| --- | --- | --- |
| `--generate` | 9.6, 9.2, 8.7 s | 9.6, 9.3, 8.9 s |
| Its second million rows | 2.8, 2.9, 2.7 s | 2.5, 2.6, 2.5 s |
| Its disk writes | 5,201, 5,552, 5,733 MiB | 4,786, 4,405, 4,714 MiB |
| JSON Lines | 10.1, 10.2, 9.7 s | 9.7, 9.5, 9.3 s |

`--generate` did not gain: about 4 s of it are start-up and cold code. A file spends about 3 s in validation. The changes were timed only together,
so their separate effects come from single profiles:

| Change | Effect |
| --- | --- |
| A batch loads its memtable slots together | Slot lookups fell from 9.7% of the loop to 3.9% |
| The leader encodes log entries in a reused buffer | 6.8% to 4.0% |
| Uncommitted rows are indexed by the first lookup | 6.1% to 5.2% for their removal, so no real gain: most batches overlap another of their shard. Kept, because a standby's leader now indexes nothing |
| The log prewrites no segment while its batches average 256 KiB | The disk writes above |
| Another thread reads and decodes the file ahead | The serial part of a pass fell from 2.3 s to 1.2 s |
| Not kept: a parallel sort of the key hashes | 10 s of CPU time in cold code, and no faster |
| Not kept: an unconditional put skips the read of the previous record | That read was 27% of the loop when replacing rows, before run files were mapped. But the exact row count needs it. Never timed |

Not built: keeping the parsed rows between the two passes, since the second pass waits for the nodes anyway. Reaching 500,000 rows/s on one disk needs a load that
writes each row once per replica, bypassing the log.

## Fourth attempt

The goal is still missed. Figures are from a shared 32-core virtual machine with other work suspended, except for a soak test on 4 to 7 cores during most single runs.
The same code's event loop took 1.6 to 2.3 µs per row at different times of one hour, so only neighbouring runs compare.

### Roofline

| Limit, with three nodes per site | Cost | Bound |
| --- | --- | --- |
| Each node's event loop applies every row and evaluates a third | 1.9 to 2.2 µs per row, mostly cache misses | 450,000 to 530,000 rows/s |
| One disk takes the logs, flushes and compactions of three replicas | 2.5 kB per row, at 1.7 to 2.1 GB/s (`dd`) | 680,000 to 840,000 rows/s |
| The command's start and exit | 0.9 s | |
| A file's validation pass | About 1.5 s for 2 million rows, 4 s for 10 million | |
| The first 5 to 9 s after `cluster start` | Six rehearsals and their compilers use about 15 cores | |

500,000 rows/s allows 4 s for 2 million rows, and a file spends 2.4 s of them before its first write. The disk would need 2.4 s for the rest. So at that size the
goal is out of reach for a file, whatever the loop costs. For 10 million rows it needs a loop of about 1.2 µs per row.

### Result

Three alternating runs of 2 million rows, a844321 against fd098f6's code, each on a new cluster and in this order:

| | Before | After | Loop per row, before; after |
| --- | --- | --- | --- |
| `--generate`, right after `cluster start` | 8.7, 9.1, 8.6 s | 9.2, 8.5, 8.3 s | 2.1-2.2; 1.8-2.0 µs |
| JSON Lines, replacing | 9.2, 9.1, 8.7 s | 7.9, 7.3, 7.9 s | 2.1-2.4; 1.9-2.0 µs |
| CSV, replacing | 8.8, 8.5, 8.4 s | 7.4, 7.9, 7.7 s | 2.1-2.2; 1.9-2.0 µs |
| `--generate`, replacing | 6.7, 7.0, 6.9 s | 6.3, 5.9, 5.6 s | 2.2-2.3; 1.9-2.1 µs |

The gain costs CPU time: 0.5 µs per row on each node's pool, against 0.3 saved on its loop, and a quarter to a half more in the command for a file.

10 million rows were timed once, without a baseline, on an intermediate build and while the machine was faster: 21.2 s for `--generate` on a new cluster (471,000 rows/s), and 26.7 s for
JSON Lines that replaced them (374,000).

### Each change

| Change | Effect, from single runs and profiles |
| --- | --- |
| A pool builds the records of a write of 16 or more rows | Building them fell from 21% of the loop to 7%. With the next change, 3 million rows took 5.4 and 6.1 s instead of 6.9 and 7.0 s |
| Uncommitted rows are in hash chains that end at the commit | 6.3% of the loop to 2.3% |
| The reader splits bytes into blocks, and workers decode them | Serial CPU time per row fell from 0.85 µs (decoding) and 0.4 µs (lines), on two threads, to 0.2 µs on one |
| 16 threads validate, and search for duplicate keys in parallel | Validating 2 million CSV rows: 2.8 s to 2.3 s with start-up. 24 threads were no faster than 12 |
| A worker waits for any answer, not the oldest | Not measurable |
| Not kept: copying a batch's keys and records into adjacent memory (in ddccef1) | The loop took 4.5 and 4.4 s with it, and 4.0 and 4.5 s without, for 2.5 million rows |
| Not kept: the leader applies from the encoded change, as followers do | 4.0 and 4.6 s, against 4.5 and 4.4 s |
| Not kept: a window of 256 or 288 batches instead of 96, or batches four times as large | No gain |
| Not kept: the commands' AOT cache for import | 0.15 s, which did not justify a second set of JVM options for that cache |

The wrong guess was that the profile's shares would add up. Much of a stage's time is the first cache miss on a key or record, which moves to the next stage that touches it.

What remains on the loop is applying rows (about 27%), reading the replaced record for the exact row count (about 19%), and moving log entries. Applying from the entry's bytes without
an object per row was not built. Nor was applying on other threads, which the remaining factor probably needs.

## HTTP and the blocking client

The lower figures at d0a3355 came from its machine. Three alternating runs on one machine, with 1 million rows, in thousands per second:

| | 5c9d8ba | a844321 |
| --- | --- | --- |
| HTTP PATCH, 256 connections | 58, 61, 62 | 59, 61, 57 |
| Blocking client, 256 threads | 64, 63, 69 | 62, 66, 57 |

About half of the HTTP threads' time is in the kernel, and they use three of their four cores at most, so the gateway was left alone.

The blocking client's one loop spent 55% of its time waking callers. Beyond 32 blocked threads, four other threads now do that. On 32 cores, 62, 67 and 38 became 105 and 62;
the last run of each overlapped other load. Two threads reached 92. On 8 cores shared with the nodes there was no difference: 60, 55 and 72 against 62, 69 and 64. So the gain needs spare cores, and
rests on few runs.

## Translation per row

`testing/benchmarks/run Translation` measures 1.16 to 1.35 µs per record for backfill, 1.15 to 1.31 for
verification and 0.29 to 0.32 for purge. Of a rewrite's samples, the address scanner has half, encoding
a quarter and indexing the cells a sixth.

Copying adjacent unchanged cells as one range gave no measurable gain. In seven alternating runs on a
busy machine, the medians went from 1.59 to 1.75 µs for backfill and from 0.37 to 0.28 for purge, while
verification, whose code was the same, went from 1.84 to 1.59. It was not kept. Commit b2c20d3 names
that change in its subject but holds only the benchmark.

In `postgres-match`, background threads use about 4 µs per row and replica during backfill and 3 µs during
purge. Most of a rewrite's cost is therefore outside translation.

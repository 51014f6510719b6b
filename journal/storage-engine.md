# Replacing RocksDB

A row lookup cost 9 µs on the event loop, and a rewrite spent more in RocksDB than in translation
([storage-write-path.md](storage-write-path.md)). The goals were 2 µs per get or put, and 0.15 µs per scanned or loaded row.
The last commit with RocksDB is b7695b9.

All figures are CPU µs per 360-byte row. They are from 10 overloaded cores and a shared disk, where a cache miss costs up to 0.5 µs, so trust only large ratios.

## What RocksDB's options give

21 databases of 100,000 rows, one run each. LMDB was not measured.

| Variant | Put and flush | Get | Scan |
| --- | --- | --- | --- |
| 8 KiB blocks | 9.0 | 10.6 | 0.83 |
| 1 KiB blocks with a hash index, no block cache | 11.6 | 8.3 | 1.63 |
| PlainTable, memory-mapped | 10.4 | 3.2 | 0.33 |
| And a vector memtable | 5.2 | 3.2 | 0.54 |

PlainTable has no checksums, and a vector memtable cannot serve point reads. So we wrote an [engine](../docs/internals/storage-engine.md).
It runs over `Disk`, so the simulator runs it too: 200 seeds took 146 s of CPU, against 148 s with the former model.

## Result

`testing/benchmarks/run StorageEngine DIRECTORY 10 157000 560 0`, three alternating runs, JIT compilation included. For RocksDB, only the line that opens the stores differs.

| Operation | RocksDB, with our cache and batching | `store.lsm` (25e4019) |
| --- | --- | --- |
| Get, one run | 9.7, 11.8, 10.8 | 3.0, 3.1, 2.7 |
| Get, after the puts | 11.8, 16.9, 15.5 | 4.3, 5.3, 4.1 |
| Put, with flush and compaction | 6.3, 6.6, 7.4 | 4.8, 5.0, 4.9 |
| Scan, after the puts | 1.23, 1.05, 1.15 | 0.21, 0.19, 0.20 |
| Load into new files | 1.0, 1.9, 2.1 | 0.87, 0.92, 1.22 |
| Rewrite: scan, load, delete | 1.7, 2.1, 2.5 | 0.63, 0.56, 0.52 |

**Every goal is missed, and puts gained little.** The wrong guess was that instructions dominate. A get is about five dependent cache misses, three of them in the kernel.
In a profile, a put is 0.6 µs on the caller, 2.1 in the flush (0.5 of it sorting) and 0.6 in compaction. A running node has colder caches: about 4 µs per get and 1.9 per put on its loop.

On a memory file system, one run each:

| Case | Get | Get after the puts | Put | Rewrite |
| --- | --- | --- | --- | --- |
| One store of 4 million rows, 32 MiB for memtables and indexes | 3.8 | 11.0 | 5.6 | 0.60 |
| 4,096 stores of 200 rows, at most 2,200 descriptors, 28 rows per flush | 7.4 | 10.7 | 25 | 2.0 |

## The disk

The disk is ext4 with `discard`, in a virtual machine. A C prototype, with a thread that syncs a log:

| One writer, 1 GiB | CPU per row |
| --- | --- |
| Buffered, into memory that the machine has not touched | 1.43 |
| Buffered, just after deleting as much | 0.18 |
| Buffered, over an existing file | 0.08 |
| Direct, over an existing file | 0.05 |

| Six writers, two rounds | MB/s | Log fsync p99, ms |
| --- | --- | --- |
| New files, one sync and one unlink per 56 MiB | 1,200, 1,080 | 185, 197 |
| Sync every 2 MiB | 600, 590 | 32, 68 |
| And delete 2 MiB at a time | 480, 790 | 32, 18 |
| Overwrite old files, sync every 2 MiB (kept) | 800, 1,070 | 36, 24 |

| Twelve writers over old files, median of 11 rounds | MB/s | Log fsync p99, ms |
| --- | --- | --- |
| `fdatasync` every 2 MiB (kept) | 1,130 | 20 |
| `sync_file_range` every 512 KiB | 1,120 | 16 |
| Direct writes of 256 KiB | 1,060 | 13 |

Without the writers, p99 was 8 to 21 ms, from the disk's other users. Bulk writes that saturate the disk delay the log under every variant; only pacing prevents that.
Direct writes would send each later get to the disk, and `sync_file_range` needs native calls for a small gain. Neither was built.

Recycling conflicts with purge, because a spare file still holds the old column. So the engine tracks each spare's origin until its bytes are gone, and a rewrite waits for that.

## Smaller decisions

- **`pread`, not `mmap`** ([reversed later](#cheaper-gets)). In C, a random read cost 1.1-1.4 µs against 0.4-0.6. But mapped pages count as resident memory, a page fault delays safepoints, and an I/O error is a signal.
- **No record cache.** Rows that were written recently are in the memtable, and the page cache holds the rest.
- **A hash index per section, and a checksum per row.** It takes 5.3 bytes per row, four times a Bloom filter, but a get reads no other row. Indexes are evictable.
- **Aligned 1 MiB writes, flatter sections and memtable prefetching** went in together: in single runs, gets went from 4.1 to 3.8 µs and puts from 5.2 to 4.6, which is within the noise.
- **A checksum per section for scans, word-wise key comparison, and skipping replaced memtable entries** also went in together: a scan went from 0.29 to 0.13 µs in one pair of runs.
  Reusing write buffers, in the same commit, removed the node's largest source of garbage during a rewrite.
- **Storing the old column in a file of its own** came later: see [purge-by-deletion.md](purge-by-deletion.md).

## Cheaper gets

With companion files, storage took 38% of a primary node's loop, and `pread` 14%. Most of the rest was cache misses. Commit 4472aac made two changes.
Each was measured alone, in three pairs of concurrent runs, in µs:

| Change | Operation | Before | After |
| --- | --- | --- | --- |
| Map the run files that serve reads | Get | 2.6, 2.1, 3.1 | 1.3, 1.8, 1.5 |
| | Get with a companion | 3.9, 4.2, 5.8 | 2.9, 2.8, 3.2 |
| Memtables in 4 MiB heap arrays on huge pages, instead of 64 KiB direct buffers | Put | 0.94, 1.18, 1.11 | 0.98, 0.90, 0.69 |
| | Get from a memtable | 1.18, 1.60, 1.42 | 1.11, 1.08, 0.85 |

Both together were measured once, with two clusters side by side on 16 cores each: 3 million backfilled rows, 124,000 requests/s, and half of the clients in each shape.
CPU seconds of the three primary nodes in 18 s:

| | Before | After |
| --- | --- | --- |
| Loops: reading run files | 5.7 | 2.9 |
| Loops: all storage | 15.4 | 10.5 |
| Loops: everything | 40.6 | 38.2 |
| Flush and compaction | 4.1 | 3.3 |
| Peak resident memory, MiB | 2,240 | 2,502 |

Only half of the storage saving shows in the loops' total, and the cause was not traced. Remembering the last table in `ShardStorage.getTable` gained little, 0.51 to 0.44 s.

- Mapped pages count as resident memory. A fixed share of the cap would have come from indexes, which cover 70 times as many rows per byte.
  So mappings use the heap budget that the JVM has not committed, and are dropped when the heap grows into it.
- Prefetch threads still use `pread`, because a page fault that waits for the disk delays safepoints.
- A row cache was not built. Hot rows are written too, so most are in the memtable, and uniform keys would need as much memory as the mapping, plus a copy per miss.

## Pacing flushes

With no migration work, 5% of log fsyncs took over 5 ms at the full load. Checkpoints fall due when the log starts a segment, which happens at about the same time on
every replica, and each flush then ran at full speed. One run at 60,000 writes/s and 20,000 reads/s on 12 nodes switched between three variants every 5 s, four times each.
A separate process timed an 8 KiB `fdatasync` every 2 ms:

| Variant | p90, ms | p99, ms | Over 5 ms |
| --- | --- | --- | --- |
| Full speed, sync every 2 MiB | 2.2 | 6.7 | 2.04% |
| 3 times the write rate, sync every 1 MiB (kept) | 1.5 | 3.8 | 0.47% |
| 1.5 times the write rate, sync every 1 MiB | 1.5 | 3.4 | 0.33% |

The slower rate would leave compaction too little margin. The bytes were not reduced: a flush is due once per log retention, so fewer bytes would take a longer log and a slower restart.

## Bugs found

- The model test found a prefetch before address 0, for a snapshot of an empty memtable that a later scan had sorted.
- Its first crash check was wrong: it expected a prefix of the operations, but a compaction can make a bulk load durable before earlier writes. It now checks the contract, key by key.
- Of seven planted bugs it caught six. The seventh, no directory sync at start-up, needs a crash and then a power loss, and now has a test.
- The audit ran a node out of direct memory: a paused verification kept one flushed memtable per shard, outside the budget. Shrinking the budget by that amount (25e4019)
  still allowed a 48th of it per shard. Such memtables now count until they are freed, and are spilled to temporary runs.
- The audit found by reading that closing a store unloaded its main files only. A companion stayed open and mapped, which kept a deleted file's blocks and its share of the
  mapping budget. The simulated disk has no mappings to leak, so `CompanionFilesTest` now checks the process's real ones.

# Runs that are split by key range

## Problem

With a constant row count, a shard's files reached 3 times its rows within a day. The oldest run was merged once the newer ones equalled it, and the merge kept all
of its input until it ended. And after the first 40% of 31 million keys were deleted, a scan for one row read 2 GB.

## Compaction

The workload is one shard at 1/64 of Dovetail's size, rate and section size, in simulated time: 484,000 rows, and 440 updates per 30 s checkpoint. The peak is sampled at each
run list's rename, before the inputs are deleted. One deterministic run each, over 24 hours:

| Variant | Peak, 30% uniform keys and 70% Zipf | Bytes written per byte | Peak, uniform keys | Bytes written per byte | Files |
| --- | --- | --- | --- | --- | --- |
| One file per run | 3.00 | 3.8 | 3.00 | 5.4 | 17 |
| **Fragments, one step per range, oldest run merged at a quarter** | 1.35 | 4.8 | 1.46 | 7.4 | 50 |
| The same, and no merge of newer runs over an eighth of the store | 1.35 | 5.1 | 1.45 | 7.4 | 50 |

So the bound costs 26-37% more writes. Over 168 hours, the peaks were 1.45 and 1.47.
**Wrong guess:** that merges among the newer runs, which are a single step, would need a limit of their own. It gained 0.01, and was removed.

- **A lower bound per fragment.** A step rarely ends where a newer run's file does. Left visible, the moved entries of a middle run would hide newer values in the oldest one.
- **A step is a task.** Nothing is reserved between steps, so a bulk load or another shard waits for one step at most, and the next step follows the deletions of the last.
- **Small stores keep the old trigger.** Below 64 MiB a run is one file, and merging it at a quarter would have rewritten the shards of `dovetail-local` four times as often, to save megabytes.
- **A bug:** a step that appended to a small fragment could end before its first new key, and then repeated for ever. `LsmBoundsTest` found it.

`testing/benchmarks/run StorageEngine DIRECTORY 10 157000 560 2000` on a memory file system, three runs of each version side by side on a loaded machine, in CPU µs.
Its 56 MB stores have one fragment per run, as in `dovetail-local`. Reads of runs with many fragments add one binary search, and were not timed.

| Operation | Before | After |
| --- | --- | --- |
| Get | 1.76, 1.44, 1.82 | 1.77, 1.84, 1.98 |
| Get after the puts | 2.89, 2.73, 3.01 | 2.97, 2.87, 3.08 |
| Get with a companion | 2.93, 3.01, 3.07 | 3.08, 2.92, 2.72 |
| Put, with flush and compaction | 5.75, 5.82, 5.75 | 6.14, 5.97, 6.08 |
| Load | 1.08, 1.03, 1.14 | 1.19, 1.18, 1.18 |
| Rewrite | 0.62, 0.67, 0.77 | 0.69, 0.68, 0.64 |

## Scans

A page now ends after 4 MiB of tombstones and replaced entries. Counting keys would not bound it, because one replaced row may be large.
Separately, a deleted prefix is compacted by itself. With that alone, the scan of the 31-million-row case reads under 1 MB once compaction is idle.

## Block codecs: rejected

`testing/benchmarks/run BlockCompression`, on 100,000 generated shipments, in CPU µs over three rounds. These rows are generated not to compress better than 2:1.

| Codec and block | Size | Compression per row | Decompression per point read |
| --- | --- | --- | --- |
| LZ4, 1 KiB | 0.96 | 0.6-1.6 | 1.2-3.1 |
| LZ4, 4 KiB | 0.92 | 0.8 | 2.7-3.1 |
| LZ4, 256 KiB | 0.86 | 0.8-0.9 | 96-114 |
| Zstandard 1, 1 KiB | 0.82 | 2.4-4.0 | 5.8-6.5 |
| Zstandard 1, 4 KiB | 0.75 | 2.3-2.5 | 14-18 |
| Zstandard 1, 256 KiB | 0.67 | 1.9-2.0 | 496-549 |

A whole get costs 1.8 µs, and a rewritten row 0.7. Any block that saves more than 14% makes both at least four times as expensive. Blocks that are small enough for point
reads would also send more bytes over the link than the copy's own compression of large chunks.

[compressed-sections](compressed-sections.md) has the later design, which compresses single values and moves sections.

# What a migrated row costs

## Problem

A migrated row cost 19 µs of CPU and 2,500 bytes of disk writes over its six replicas. The targets were 8 µs and 1,200 bytes. **Both are missed.** [After the redesign](#after-the-redesign) has the current figures, and the sections before it the first attempt.

## Profile

One run at f287cac: 2 million rows, 8 shards, 8,000 requests/s, no JIT warm-up, on a machine with a load of about one thread per core. The rewrite and copy threads wrote 1,239 and 1,238 bytes per row.
Their CPU time was 29.7 µs per row, of which async-profiler sampled 24.1:

| Work | Replicas | µs per row |
| --- | --- | --- |
| Backfill: scan | 3 | 1.3 |
| Backfill: translation, 4.3 of it in the address parser | 3 | 6.0 |
| Writing files: splitting, checksums and indexes | 6 | 3.6 |
| Writing files: system calls, 2.3 of it the first touch of page-cache memory | 6 | 3.6 |
| Copy: export; compression; decompression | 1; 1; 3 | 0.6; 1.5; 0.8 |
| Verification: scan and hash | 6 | 3.1 |
| Verification: the shapes agree, and nothing is lost | 1 | 2.7 |

The compilers took another 20 CPU-seconds in those 14 s, which does not grow with the row count.

## Options

`testing/benchmarks/run MigrationCost` runs each stage on the real engine and mappers: one replica, 150,000 rows, **no traffic**, a load of about two threads per core.
Cells are the median and range of five alternating rounds. The prototypes have no recovery, compaction or protocol.

| Stage, one replica | µs per row | Bytes |
| --- | --- | --- |
| Backfill | 2.74 (2.64-3.39) | 398 |
| Scan and hash; scan and inspect | 0.28 (0.22-0.35); 2.01 (1.77-3.00) | |
| Export; import | 0.19 (0.14-0.29); 0.91 (0.71-1.01) | 363; 398 |
| Prototype: a backfill that writes only the derived cells and the row version | 2.23 (2.21-2.60) | 101 |
| Prototype: its purge, timed as a join of a main and a companion file | 1.03 (0.99-1.14) | 326 |
| Prototype: read, checksum and write whole blocks | 0.51 (0.49-0.59) | 408, with indexes |
| Zstandard 1: compress; decompress | 1.71 (1.48-2.03); 0.52 | 223 |
| Zstandard -1 | 1.19 (1.03-1.35); 0.22 | 275 |
| Zstandard -5 | 0.96 (0.66-1.02); 0.22 | 286 |
| LZ4, native | 0.87 (0.53-1.04); 0.09 | 286 |
| Old-shape point read with `pread`: original row; rewritten first | 3.31 (2.94-3.64); 5.52 (5.19-5.96) | |
| The same: backfilled row; original row with the overlay | 5.92 (5.04-6.04); 5.30 (4.91-6.74) | |

Today's stages sum to 16.5 µs. Each option's own gain is computed from that table:

| Option | CPU | Bytes written | Decision |
| --- | --- | --- | --- |
| Column-group overlay | **+1.6 µs** | **+87** | Rejected. The old column stays in the original file, so purge must rewrite every row. New-shape reads would take two lookups instead of one. It would need less disk during backfill |
| Translate once, and send the rows to the followers | -3.7 µs, before the network's cost | 0 | Not built. A follower would need rows at its own log position, or a shard transfer while it serves the quorum. Verification would no longer compare independent translations |
| Copy blocks without decoding rows | -1.2 µs | 0, or more with replaced rows | Not built. Indexes depend on the store's hash seed, and a resumed copy could not continue from another replica's runs |
| Copy from followers | 0 | 0 | Not built. It moves 1.4 µs from the leader, but with balanced leaders each node is a follower as often |
| Compressed blocks on disk | At least +7 µs | 1,340 at best, if every replica compresses 500 KiB at level 1 | Rejected; [range-split-runs](range-split-runs.md) has the cost to reads |
| LZ4 on the link | -0.7 µs | +11 on the link | Not built: a second native library for 0.5 µs more than the next row |
| **Zstandard -5 while CPU limits the copy** | -0.2 µs | +11 on the link | Built |
| **A read skips a pending rewrite of its own attempt** | -2.2 µs per old-shape read of a row that backfill has not reached, on the event loop | 0 | Built |

The wrong guess was the overlay. Its 70 bytes in [migration-layout](migration-layout.md) assumed that the old column was already stored apart.

## Roofline

Each standby replica must store the row once, and each primary replica must rewrite it once to remove the old column: 6 x 326 = 1,956 bytes. Reaching 1,200 needs a compression ratio of 1.63, which Zstandard 1 only just has on 500 KiB chunks.

With one translation and block copies to all five other replicas, the stages sum to 2.74 + 5 x 0.51 + 0.87 + 3 x 0.09 + 6 x 0.28 + 1.87 = 10.0 µs.
Reaching 8 µs would also take dropping the check that the shapes agree.

## After the redesign

A row is now [translated once per site](translate-once.md), [inspected at the standby and possibly copied by a follower](work-on-followers.md), and copied in [unchanged sections](compressed-sections.md), which are uncompressed by default.

`testing/benchmarks/measure-migration 2000000 ./twoshape bench testing/benchmarks/migration-cost.yaml` reads the threads' counters from expand to read-flip, with default settings and 40,000 requests/s.
The versions alternated on 18 cores that other work oversubscribed, at a load average of 60-106. Every run passed the checker.

| Per row | 6ae7e7c | eab5e56 |
| --- | --- | --- |
| Backfill and verification, µs | 18.8, 15.0, 15.7 | 12.6, 10.2, 9.7 |
| Copy, µs | 9.5, 9.8, 9.7 | 6.0, 7.0, 3.7 |
| **Total, µs** | **28.2, 24.8, 25.4** | **18.6, 17.2, 13.4** |
| Bytes written | 2,680, 2,483, 2,485 | 2,552, 2,317, 2,319 |
| Migration, s | 28.2, 12.0, 16.4 | 43.1, 15.5, 16.4 |

The migration was no shorter in any pair. Pacing follows latency, which the other work set: the baseline's write p99 ranged from 15 ms to 6.8 s. With fixed shares, the new options shortened it.
Neither column counts the event loops, which send the copy and the patches, or the compilers.

`MigrationCost.java` at eab5e56, uncompressed, with **no traffic**, gives the roofline of this design:

| Stage | µs, median and range | Replicas | Sum |
| --- | --- | --- | --- |
| Backfill that translates | 2.31 (1.43-2.44) | 1 | 2.3 |
| Backfill from patches, computed as scan, import and 0.1 | 1.16 | 2 | 2.3 |
| Export and import of sections, from an earlier run with compressed rows | 0.38 (0.30-0.49) | 3 | 1.1 |
| Scan and hash | 0.29 (0.17-0.31) | 5 | 1.5 |
| Scan and inspect | 1.61 (1.01-1.76) | 1 | 1.6 |
| | | | **8.8** |

The rest of a real run is mostly the copy, whose cost varies most: this run's sections took 0.25-2.13 µs. At 6ae7e7c, 23% of the copy threads' samples were the kernel preparing new page-cache pages.

| Remaining option, computed from that run | CPU | Bytes | Decision |
| --- | --- | --- | --- |
| Column-group overlay: backfill 1.55 µs and 92 bytes, purge 1.35 and 318, against 2.31 and 380 | +1.8 µs | +90 | Still rejected. It remains a prototype **without traffic**. A read with it took 5.3 µs against 4.7 |
| Send whole sections to the primary's followers | -1.6 µs, before the network's cost; about -6 with compressed rows | 0 | Not built: verification would compare six copies of one replica |

## One large shard

One shard of 7.75 million rows at `memory_mib` 512, which is the ratio of 31 million at 2048, was offered 940 writes/s and 3,900 reads/s. Its leader backfilled in 54 s, and four minutes after expand no store node had over 444 MiB resident.
The run was stopped at a quarter of the site copy, for lack of disk space, so it has no verification and no verdict.

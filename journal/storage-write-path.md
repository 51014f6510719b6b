# The cost of writing rows to RocksDB

RocksDB has since been [replaced](storage-engine.md). This code was last in b7695b9.

Import was bound by the nodes' event loops, and most of a rewrite's cost was outside translation
([bulk-commands.md](bulk-commands.md)). All figures are from 8 cores of a machine whose other cores were in use.

## Batches off the event loop

`WriteBuffer` keeps a store's newest writes in a hash table, which reads consult. At 16 KiB, one thread per
node sorts them and applies one `WriteBatch`. A snapshot or a flush applies the rest first, so `SortedStore`'s
contract is unchanged. The event loop applies a batch itself at 1 MiB, or when 64 batches are queued.

`import --generate 1500000` into a new cluster of 12 shards, alternating runs:

| Variant | Wall time | CPU of the event loops | CPU of the store nodes |
| --- | --- | --- | --- |
| One put per row | 15.0, 13.8, 12.2 s | 34.7, 34.3, 30.0 s | 51.9, 51.3, 44.9 s |
| Batches (kept) | 11.1, 11.5, 9.0 s | 22.5, 24.3, 19.6 s | 46.1, 48.9, 39.9 s |
| And no read before an unconditional PUT | 12.6, 10.8 s | 23.0, 20.6 s | 48.4, 43.6 s |

That is 130,000 to 167,000 rows/s, against a goal of 500,000. The loop still spends 5 µs per row in these cold JVMs.
Batches move more work than they save, so a node with no idle core gains little.

Skipping the read is valid only outside a migration, where a PUT keeps nothing of the previous record. Its gain
was within the noise, so it was neither kept nor committed. These rows were all new, and Bloom filters answer such
reads. An import that replaces rows was not measured, and should gain more.

## Scan and bulk load

In a profile of purge, the background threads spent 35% in RocksDB, 27% in Java, 16% in the JVM's JNI and allocation
functions, 14% in the kernel and 7% in libc. Compactions were 6% of the nodes' CPU in backfill and negligible in purge.

CPU µs per record, the median of three rounds of 200,000 on one thread. Rounds differed by up to 50%.

| Variant | Write | Scan | Uncached get |
| --- | --- | --- | --- |
| 4 KiB blocks | 0.86 | 0.68 | 9.2 |
| 8 KiB blocks (kept) | 0.66 | 0.61 | 9.2 |
| 16 KiB blocks | 0.68 | 0.51 | 11.0 |
| Reused buffers and `DirectSlice` | 0.88 | 0.65 | 8.7 |
| CRC-32C for XXH3 | 1.26 | 0.96 | 12.7 |
| No Bloom filter | 0.84 | 0.65 | 8.6 |
| No key delta encoding | 0.94 | 0.70 | 9.1 |
| Memory-mapped reads | 0.90 | 0.72 | 79.1 |

The wrong guess was that JNI copies dominate. No option removes much: a large gain needs a file writer without RocksDB's
work per row, or a [layout](migration-layout.md) that rewrites less.

## Bulk-loaded files were not in the page cache

The profile showed `drop_buffers`. `SstFileWriter` evicts the file that it writes, and its Java API has no option against that:
`fincore` found 0 of 69 MiB resident. So the first read of each block behind the cursor went to disk. A step now reads its
file back before the cursor moves, at 0.07 µs of CPU per row. The effect on request latency was not measured by itself.

# How backfill and purge store rows, and how they are paced

A migration rewrites every row on six replicas, once for backfill and once for purge, and that is most of its time.
The store moves each table into a new *generation* by bulk load, and every replica translates for itself from one logged command.

That design was chosen from earlier measurements of RocksDB, before any alternative was built. Two more were rejected on paper:
ingest-behind needs universal compaction and a reserved level, and layered stores cost two lookups per read for ever.
The comparisons below came afterwards, on 8 cores of a busy machine.

## Layouts: prototypes only, without traffic

`testing/benchmarks/run MigrationLayouts` (last in b7695b9) runs each layout on real RocksDB, with the real mappers and 400,000 generated shipments.
It has one replica, and no log, version check, concurrent writes or record cache. Only generations exist in the product.

- **Generations**: scan, translate, bulk-load a new store, delete the old one.
- **In place**: scan, translate, write batches of 500 to the same store. Purge ends with a full compaction.
  Shipping derived values would write like this.
- **Separate stores**: one for the shared columns, and one for each shape's own. Backfill bulk-loads the new shape's store, and purge deletes the old shape's.

Process CPU time and bytes per row, over three alternating rounds:

| | Generations | In place | Separate stores |
| --- | --- | --- | --- |
| Backfill CPU | 2.2-3.3 µs | 3.7-3.9 µs | 1.9-2.4 µs |
| Backfill bytes written | 361 | 361 | 70 |
| Purge CPU | 1.9-2.4 µs | 4.4-5.9 µs | under 0.03 µs |
| Purge bytes written | 317 | 955 | 0 |
| Read, with both shapes stored | 5.8-9.0 µs | 6.0-8.8 µs | 14.8-16.8 µs |
| Read after purge | 8.3-11.5 µs | 8.0-10.3 µs | 12.8-22.3 µs |
| Update, with both shapes stored | 12.3-13.5 µs | 9.0-13.5 µs | 32.5-39.8 µs |
| Update after purge | 12.3-18.3 µs | 12.0-16.0 µs | 21.8-36.3 µs |

Keys are uniform, so reads miss the block cache and hit the page cache. An update reads and writes the whole row, and its flush is not counted.
A patch of one column would cost separate stores less.

**Separate stores migrate fastest**: under half the CPU and a tenth of the bytes. But uncached reads cost about twice as much, and
whole-row updates two to three times, until a rewrite merges the stores, which gives the saving back. The prototype also starts with
`address` stored apart. A real table would need a store per column, or a first rewrite to split it.

**Shipping derived values** would save five of six replicas their scan and translation: about 1.8 µs in backfill and 0.9 in purge.
By subtraction, such a replica would spend about 6.5 µs in all, against about 5 for generations. The two passes would also add 678 bytes per row to each
replica's log, and 429 to the link after Zstandard level 1. For 50 million rows that is 21 GB, or 170 s at 1 Gbit/s. Shipping only the
new columns would be about 70 bytes per row, but each replica would then read the row to merge them.

Generations stay. Their costs are a second copy on disk of the shards being rewritten, and translation on read ahead of the cursor.
Purge later took over the part of separate stores that deletes files: see [purge-by-deletion.md](purge-by-deletion.md).

## Copy order and pacing: a real cluster under traffic

`testing/benchmarks/small-match.yaml` has 1 million rows, six store nodes and 8,500 requests/s, with no link cap or delay. Every run passed the
checker with no failed request. Each line is one run. Other work shared the cores in several, and equal settings differ by up to 8 s,
so only large differences count.

| Variant | Migration, s | Backfill, s | Purge, s | Write p50 / p99 in backfill, ms | In purge, ms | Worst lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Default | 19.3 | 11.2 | 5.7 | 11 / 203 | 12 / 44 | 108 |
| | 20.8 | 12.5 | 5.7 | 22 / 133 | 12 / 97 | 515 |
| | 14.7 | 8.8 | 3.9 | 9 / 45 | 8 / 55 | 366 |
| `await: copy` after expand | 24.2 | 13.2 | 6.2 | 16 / 74 | 15 / 62 | 87 |
| | 18.9 | 9.9 | 4.0 | 14 / 65 | 10 / 43 | 64 |
| Stop-and-go on lag only | 23.1 | 14.2 | 5.5 | 57 / 262 | 21 / 70 | 803 |
| | 14.7 | 7.8 | 4.5 | 13 / 75 | 13 / 63 | 514 |
| The same with `throttle: 100_000` | 29.7 | 13.8 | 11.5 | 7 / 71 | 5 / 39 | 1,434 |
| The first feedback settings | 24.6 | 15.2 | 7.0 | 14 / 153 | 9 / 41 | 462 |
| | 25.3 | 14.8 | 7.9 | 7 / 156 | 6 / 25 | 135 |

Baseline write p50 was 2 to 3 ms in all runs but one. Feedback was varied by editing `LatencyGovernor`'s constants; there is no setting for it.

- By default the copy overlaps backfill. Copying first added a wait of 3.2 and 3.5 s, and gave the lowest lag.
- The first feedback settings allowed 1.5 times the baseline latency plus 0.5 ms, with a floor of a quarter of a thread. The baseline predates dual-shape,
  whose writes are slower by themselves. The default became twice the baseline plus 2 ms, with a floor of half a thread, which [migration-speed](migration-speed.md) raises.
- Without feedback the migration was no faster, and median latency was higher. Nodes here have one background thread, which limits the difference.
- The fixed rate had the lowest median latency and the longest migration. The cause of its lag peak was not established.

No variant kept p99 near that of a quiet baseline, 5 to 9 ms.

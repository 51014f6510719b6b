# Sections that are compressed, and move unchanged

## Problem

A migrated row wrote 2,480 bytes over six replicas, against a target of 1,200. A site copy decoded every row, compressed it for the link, and then decompressed, split, checksummed and indexed it three times.
Block codecs had been [rejected](range-split-runs.md), because a point read would decompress a whole block.

**Result.** Transfers move sections unchanged. Compression is built, reaches 1,720 bytes, and is **off by default**, because it costs more CPU time than the copy saves. Both targets for a row, 8 µs and 1,200 bytes, are missed.

## Codec

`testing/benchmarks/run BlockCompression`, last of four rounds, in CPU µs on an overloaded machine. Shipments have 293-byte values. The second data set is the 63,441 records of Debian 12's package index without their field names, 607 bytes each.

| Codec | Shipments: bytes | Encode a row | Decode for one read | Packages: bytes | Encode | Decode |
| --- | --- | --- | --- | --- | --- | --- |
| LZ4, 4 KiB blocks | 282 | 0.3 | 2.2 | 331 | 1.1 | 2.3 |
| Zstandard 1, 4 KiB blocks | 230 | 1.5 | 12.1 | 234 | 3.0 | 9.7 |
| Zstandard 1, 256 KiB blocks | 210 | 0.8 | 236 | 185 | 1.6 | 181 |
| Zstandard 1 per value, 16 KiB dictionary | 217 | 2.2 | 1.2 | 257 | 2.8 | 1.4 |
| **Symbol table and 6-bit groups, per value** | 215 | 1.1 | 0.4 | 414 | 2.9 | 1.0 |

The last row is the engine's difference from its uncompressed run, training included. On shipments it equals the dictionary at under half the CPU time. **On the package records the dictionary is better:**
they repeat strings inside one value, and their hexadecimal digests need 4 bits, not 6. LZ4 with a dictionary was not measured, since the library has no such call.

- Groups start after 10 unmatched bytes. With 6, they also swallowed prose: 535 bytes instead of 499 on package descriptions.
- **Failed:** an encoder with one table of packed 6-byte symbols and no literal branch. It took 0.62-0.92 µs against 0.76, for 4 more bytes. A symbol costs about 10 ns either way, probably because each lookup waits for the previous symbol's length.
- Keys share a prefix with their section's last key, and lengths are varints. That alone takes a backfilled row from 408 bytes to about 388.

## Relocation

A section carries its index and its symbol table, and its extent the salt and the hash seed. Repeating the table costs 1%. In return a section needs nothing else, and deleting a companion deletes its dictionary.
A moved section keeps its random salt. Equal salts still mean equal content, so misplaced and stale bytes are detected as before.

Under load every section has a newer entry within a second, so moving only untouched sections would move none. A batch is instead the oldest run's sections and the newer entries of their keys.
Progress stays a key, so any replica resumes: it sends rows up to its own next section boundary. Only the oldest run moves; the rows of a store that is mostly newer runs are still decoded.

## Under traffic

1.5 million rows on 9 shards, 31,000 requests/s, priority `speed`. Two clusters ran side by side on 7 cores each, with the JIT compilers still busy, so all times are high. One run per row.
CPU is in µs per row, for the background threads (backfill and verification) and the copy threads.

| Values | Copy | Background | Copy | Bytes written | Link bytes | Migration, s |
| --- | --- | --- | --- | --- | --- | --- |
| Previous format | Rows | 15.1 | 8.6 | 2,491 | 281 | 24.4 |
| Previous format | Rows | 13.3 | 6.6 | 2,488 | 285 | 19.8 |
| **Plain** | **Sections** | 16.9 | 7.8 | 2,321 | 392 | 28.1 |
| Compressed | Sections | 24.6 | 6.1 | 1,722 | about 285 | 31.4 |
| Compressed | Rows, Zstandard 1 | 26.6 | 16.8 | 1,720 | 224 | 41.8 |

A second run of compressed sections took 29.1 and 4.9 µs and 2,072 bytes. Its bytes suggest that four shards were copied before their backfill, and rewritten at both sites.

The same at 8ced511, whose backfill is cheaper. The first two rows ran together, and so did the last two:

| `row_compression` | Copy | Background | Copy | Bytes written | Link bytes | Migration, s |
| --- | --- | --- | --- | --- | --- | --- |
| `none` | Rows | 12.7 | 7.9 | 2,307 | 289 | 27.4 |
| **`none`** | **Sections** | 12.5 | 6.8 | 2,315 | 369 | 28.8 |
| `bulk` | Sections | 18.0 | 4.2 | 1,724 | 295 | 22.0 |
| `all`, again with the extra rewrites | Sections | 26.8 | 4.9 | 2,061 | 270 | 27.8 |

So moving plain sections gains about 1 µs by itself, for 80-110 more link bytes. `bulk` costs 3 µs for 590 fewer written bytes. It had the shortest migration, but also ran while the machine was quieter, so it needs a comparison on quiet cores.

**Wrong guess:** that the codec would cost 0.5 µs to encode and 0.1 to decode, so that every run could be compressed. That was the default from 4e09464 to 8ced511.
A migration encodes a row three times and decodes it nine times. On 32 quiet cores, one run each, a migrated row rose from 16 to 23 µs in `postgres-match`, and from 21 to 33 at the full load.
Flushes and compactions took one to two more cores there, and write p50 rose from 5-6 ms to 7-15. So `row_compression` is `none`. `bulk` leaves flushes and compactions alone, and `all` is for nodes that lack disk space.

## Rows or sections on the link

Zstandard on whole chunks still sends the fewest bytes, so a copy uses it while the link is saturated. Link bytes per compressed row, one run each on an overloaded machine, where 284 is all sections and 223 all rows:

| Signal | 2 Gbit/s, not saturated | 40 Mbit/s |
| --- | --- | --- |
| Polls are delayed by 25 ms | 229 | 230 |
| **The same, while the source and the receiver are idle** | 281 | 258 |

The first mistook starved cores for a slow link, and then chose the encoding that needs the most CPU. The second needs four polls, which is much of a 10 MB copy. With plain shards of 330,000 rows at 100 Mbit/s, it sent 227 bytes per row.

## Roofline

A row's notes are about 205 random 6-bit characters, so six replicas need 920 bytes for them alone. Two checksums, two index slots and two keys per replica add 230. That leaves 8 bytes per replica for all other columns, with the address in both shapes.
So 1,200 bytes is out of reach with point reads. Zstandard on 500 KiB chunks, without any index, gives 1,340.

## Bugs that this exposed

- A compaction step that was queued early could start before the last step's inputs were deleted, and so exceed the bound of 1.5. Over 168 simulated hours with `all`, the peaks are now 1.35 with skewed keys and 1.47 with uniform ones.
- Compaction thresholds in stored bytes made a well-compressed store count as small. They count uncompressed bytes, unless the newer runs compress worse than the oldest.
- A standby's leader rewound a resumed copy by its last 20 advances. After a sender with larger chunks, that could be ahead of a follower. It now counts the current transfer's chunks.
- A search of the files for purged text could no longer fail. The tests and the audit now decode values, with decoders of their own.

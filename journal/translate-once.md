# Translating a row once per site

## Problem

A row was translated four times: by three backfills and by verification's inspection. At 6ae7e7c the address parser took 36% of the background threads' samples, which was 5.3 µs of a migrated row's 23.4.

## A cheaper translation

Both versions ran interleaved in one JVM with the nodes' options, over 40,000 inputs. Cells are the fastest of 41 passes in ns, as the range of three runs on a busy machine.

| | 6ae7e7c | 4bae608 |
| --- | --- | --- |
| Split a generated address | 505-518 | 437-438 |
| Split a model-labelled address | 941-964 | 631-660 |
| Convert a record | 833-884 | 691-720 |
| Inspect a record and check it for loss | 1,165-1,194 | 788-818 |

**The aim of halving it is missed.** The steps, each in one run, as the median time relative to 6ae7e7c:

| Added | Generated | Labelled | Convert | Inspect |
| --- | --- | --- | --- | --- |
| Eight characters per step in the tokenizer; early exits in two grammars; no copy of fields in the mapper; one decoding for both checks | 0.83 | 0.83 | 0.79 | 0.72 |
| Cuckoo tables for the lexicon, and for the cities instead of a binary search | 0.85 | 0.78 | 0.80 | 0.71 |
| Non-ASCII fields as byte ranges; short fields compared without a branch | 0.82 | 0.71 | 0.83 | 0.69 |

The wrong guess was that mispredicted branches in the tokenizer were most of the cost. With 40 texts repeated, which the CPU predicts, a split still took 60-70% as long, and the new tokenizer was no faster than the old.
The profile stays flat. A cache of results was not built: it would gain only because the generator has about 20 cities.

Results were compared with 6ae7e7c on 3 million labelled, generated and mutated texts, some of them invalid UTF-8: both translator versions' fields, the records' bytes and the findings.
The checksums of 2 of 3,000 batches differ, and 6ae7e7c threw an exception on exactly 2 texts. Both have a four-digit ZIP code that starts with an Arabic-Indic digit, and are now unparsed.
That concerns only version 3, which is not released, so it keeps its number.

Komihash hashes a row in 46-66 ns, and XXH64 took 70-74. XXH3 took 75-79 and rapidhash 59-61.

## Sending the result

| Option | A follower saves | Cost | Decision |
| --- | --- | --- | --- |
| **Derived cells, with the row's version and checksum** | The translation | About 75 bytes per row and follower within the site (computed); up to 1/32 of the heap | Built, 967ec54 |
| Whole sections of the new files | Its scan, translation and encoding | The followers would replace their own rows with one replica's. A wrong row there would reach all six, and no digest would differ | Not built; [migration-cost](migration-cost.md) has the estimate |
| No translation in the inspection | | It is the only check of the derived cells that does not come from their writer | Not built |

Nobody appoints the translator. The first replica to reach a range translates it, which is the leader unless its node is behind. A receiver applies patches before it does other rewrites, and waits 500 ms for the next.

One cluster of 3 + 3 store nodes on 14 cores migrated 800,000 rows twelve times under 20,000 requests/s, with the variants alternating. Each node's share was fixed at one thread, and rows were compressed.
These were later attempts after a rollback, whose patches hold no new cells and are about a third of the usual size. The checker passed.

| Variant | Background threads, µs per row | Seconds | Write p99, ms |
| --- | --- | --- | --- |
| Every replica translates | 23.4, 23.4, 22.9 | 6.7, 6.3, 6.4 | 23, 15, 16 |
| Patches | 20.9, 19.9, 20.3 | 6.2, 5.9, 6.0 | 13, 13, 20 |
| The standby inspects | 23.6, 22.6, 24.1 | 6.2, 6.6, 6.4 | 13, 54, 17 |
| Both, and [followers may copy](work-on-followers.md) | 20.4, 20.1, 21.8 | 6.0, 5.8, 6.5 | 30, 18, 57 |

Patches save 2.9 µs. The event loops used 2.6-2.8 cores in every variant. Other work shared the disk, so the p99 column neither shows nor excludes a cost.

## Costs

- **Disk.** The first version let a slow node begin every shard whose patches arrived. In a simulation, all 8 of its replicas were on disk twice, where `migrate start` allows for 3. A node now begins at most three (3ba2b5a).
  With shards whose patches exceed the memory, a replica that must wait translates most rows itself.
- **Leaders finish later.** They used to finish in the first third of a backfill. Now a shard's replicas advance together, so reads in the new shape are translated for longer.
- **One translation fewer is compared.** A node whose translator differs is found only if it translates or inspects. The replicas' rows are equal either way.

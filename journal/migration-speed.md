# Where a migration's time goes, and what it costs requests

## Problem and limits

Backfill cost 5.4 µs per row and replica, purge 3 µs and a verification scan 0.9 µs, and purge had latency spikes of seconds.
A row is translated four times (three backfills and the leader's check), hashed six times, and written twelve times
(three in backfill, three in the copy, six in purge).

| Limit for 10 million rows of 363 bytes with both shapes | Time |
| --- | --- |
| Link: 223 bytes per row after compression, at 2 Gbit/s | 9 s |
| One shared disk: about 41 GB at 1.7 GB/s | 24 s |
| CPU: about 24 µs per row after the changes below, on 8 cores | 30 s |

So on one machine, a 50 s migration keeps the disk that the Raft logs use, and the spare cores, about half busy.

Cluster figures below are single runs on 11 cores, while other work shared the disk and the host. A *third* is a third of `dovetail-local`:
3.3 million rows and three nodes per site, here at half of its load. Every run passed the checker.

## The mapper

`testing/benchmarks/run Translation` with the nodes' JVM options. Nanoseconds of CPU per row in three runs, with the four versions side by side,
and then bytes allocated. Each column adds one change.

| | Before | One reused record buffer | Split on UTF-8 | Sparse lexicon table |
| --- | --- | --- | --- | --- |
| Backfill | 1,764-2,226; 1,975 | 1,551-1,833; 1,195 | 1,173-1,422; 123 | 850-1,459; 123 |
| Verification | 1,531-1,939; 1,546 | 1,442-1,780; 1,274 | 1,097-1,415; 99 | 738-1,396; 99 |
| Purge | 186-272; 616 | 146-254; 48 | | |
| Read and encode, old shape | 662-690; 1,565 | 342-407; 449 | | |
| Read and encode, new shape | 1,008-1,417; 1,964 | 500-518; 506 | | |

The read's gain includes building the reply from stored bytes. Results are identical before and after on the labelled addresses and
200,000 fuzzed ones, and a test pins their checksum to the translator's version. A million generated records were identical too, byte for byte.

A plain scanner splits at commas in 0.11 µs. This translator looks up each word and checks a grammar so that it never guesses, and its profile is now flat.
The benchmark first used 100,000 records, and purge appeared to take 600-800 ns: most of that was cache misses on the input, which a scan's buffer does not have.

## Scheduling and copying

| Change | Evidence | Gain |
| --- | --- | --- |
| Parse a plan once per process | Every replica parsed it on the event loop when a rewrite began. With CEL and 64 shards, that caused over 100 leader changes. | No parsing on the loop |
| Floor of half the background tasks, instead of half a thread | The controller stayed at its floor for whole migrations. | A third took 51 s at half a thread and 29 s at one; the second run also reused files and had idle priority half of the time |
| Start a copy after the leader's own rewrite | It also waited for the followers, their checkpoints and a poll. | Not measured alone |
| Rewrites before verifications | The cores were mostly idle during the last shard's copy, relay and verification, which took 3.8 s. | Not measured alone; verification now runs in that time |
| Steps of 25,000 rows | At 10,000, each step's new buffers were half of a purge's garbage. | With the next change, 93 instead of 174 collections in a third's backfill |
| Reused chunk buffers | A chunk was copied into five new arrays at the sender and three at the receiver. | |
| A copy ends after its catch-up | One sample showed a lag of 1.6 s "after the copy": the writes made during the last shard's copy, which were still in flight. | None in speed. The reported lag is unchanged; only the copy is reported as finished later |

With these and the new storage engine, a third takes 33 s, and `postgres-match` without its drills 29 s. The worst lag was 98 and 49 ms.

That floor was at first absolute. The whole of `dovetail-local` at full load then took 65 s, but with a write p50 of 110-200 ms throughout. It now gives way to half a thread while
mean latency is 25 ms over the limit. A standby node has no requests and sees only its own timer delay, so it does not notice a disk that it shares with the primary.

Zstandard level 1 costs 1.3-1.8 µs per row, and 0.45 to decompress. Its hash table at 2^10 entries gave 1.1 µs and 248 bytes, and level -1 gave 1.0 µs and 276 bytes.
They save 2-3% of a migration's CPU for 11-24% more link time, so level 1 stays.

Not built:

- **The old column in its own file, so that purge deletes files.** Rows that clients write between backfill and contract still need a rewrite, by estimate 40% of `dovetail-local`,
  and until then a read needs two lookups ([migration-layout](migration-layout.md)).
- **Several threads for one shard.** A bulk load appends in key order, and nodes have more shards than spare cores.
- **Relaying a copy while it arrives.** It would shorten only the last shard's copy, by about a second here.

## Latency

The aim of a p99 within twice its level before the migration is **missed**. Write p99 rose from 11 ms to 50 in backfill and 82 in purge
in a third, and from 4 ms to 37 and 31 in `postgres-match`. The earlier, slower pacing missed it too. There are three causes.

1. **Waiting for a core.** The primary's three event loops together waited 0.01-0.02 s per second before the backfill, and 0.8-1.0 s during it.
2. **Young collections.** Their rate tripled and their length doubled, so they covered more than 1% of the time.
3. **The disk.** Write p50 exceeded read p50 by 2 ms normally, and by 20 ms in the seconds when files were deleted. The file system was mounted with `discard`
   and had no journal, so deleting a byte cost about as much as writing it. That is the likely cause of the earlier spikes in purge. The storage engine now reuses such files.

For the first, we changed the background threads' policy every second or two within one run. The cells are medians of the per-second read p50 / p99, in ms.

| Run | Normal | `Thread.yield` every 64 rows | 30 ms time slice | Nice 10, 0.1 ms slice | `SCHED_IDLE` |
| --- | --- | --- | --- | --- | --- |
| `postgres-match`, 2 threads | 7.5 / 36 | 7.7 / 35 | 6.7 / 34 | | 2.3 / 25 |
| A third, 1 thread | 14.9 / 50 | | | | 6.5 / 30 |
| A third, 0.8 threads | 18.8 / 66 | | | 15.3 / 49 | 13.6 / 45 |

`SCHED_IDLE` wins there, but at full load its threads starved behind saturated event loops. Four collections waited 115-218 ms for a safepoint, and
standby leaders changed. A version that returned to normal threads when `/proc/stat` showed no spare core was dropped, since that run had idle cores all along.
The policy was therefore off by default, and was later removed. [background-pacing](background-pacing.md) continues this entry, and replaces its pacing and its relay.

# Commits that stall during PostgreSQL's bulk work

**Problem.** In [the main job](postgres-main-job.md), the write p99 was 1.9 s during conversion, with a third of the cores idle. The guess was a full disk queue behind a hot row's lock.

**Method.** One or two shards ran at Dovetail's load on 12 cores, with priority over the other work of a busy machine that shared the disk. `pg_stat_activity` was read every 25 ms. Each figure is from a single run.

**Wrong guesses.** Hardly any sample waited for a row lock, since the workload's transactions avoid hot keys. The disk's flushes took 0.1 ms throughout. The fence's scan of `pg_subscription` takes 1.0 to 1.5 µs per write.

## New WAL files

Most slow statements waited for `WALWrite`, behind one backend in `WalInitWrite`. PostgreSQL fills a new WAL file of 16 MB with zeros while it holds that lock, which took 60 ms at this disk's 240 MB/s.
Normally it reuses old files. Conversion outruns them, and the copy's slot keeps them.

| Option | Result |
| --- | --- |
| Less WAL per second | At the minimum level, the write p99 was still 44 to 82 ms, because each file stalls every commit |
| Creating the files in advance | No SQL does that outside the lock. Growing the WAL before the run would only move the cost out of the measurement |
| **`wal_init_zero = off`** | With two shards, the worst window of conversion fell from 1,131 to 47 ms, and the usual one from about 75 to 25 ms. Conversion took 52 s in place of 80 |

It is a setting of the server, so the manual recommends it. The scenarios and the handwritten reference use it. With it alone, four shards of 1 million rows had a write p99 of 9 to 42 ms in bulk work, except for one window of 696 ms.

## Pages that are logged twice

The copy only reads, yet the primary wrote 35 MB/s of WAL during it. Its reads were the first after conversion, so they set hint bits and pruned. With data checksums, that logs and writes each page again.
Conversion now reads each range 250 ms after its commit, when the pages are still dirty.

| One shard of 2 million rows | WAL in conversion, MB | In the copy and verification | In the next 30 s, with autovacuum | Seconds of the copy and verification |
| --- | --- | --- | --- | --- |
| Before | 2,504; 2,561 | 1,691; 1,629 | 68; 70 | 47; 48 |
| With the second read | 2,926 | 155 | 643 | 31 |

That is 13% less WAL in all, and much less while the slot retains it. Conversion took 55 s in that run against 31 and 33 s, at twice the machine's load, so its own cost is not known.

## The checkpoint's sync

The remaining stalls of 90 to 160 ms each coincide with the checkpointer's `DataFileSync`. A table grows by pages of zeros, which stay dirty in the kernel until that sync. `backend_flush_after` does not cover them, and the driver cannot sync a file.
So the manual recommends a low `vm.dirty_background_bytes`.

## The copy's round trips

Across the 30 ms link, a range of 4 MB spent over half of its time in round trips, and the pacer stayed at its maximum of four connections. The copy now uses ranges of 8 MB on up to eight. This was not timed by itself.

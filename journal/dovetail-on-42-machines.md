# Where the row store's main job spends its time

## The question

At 2893a8c2, `dovetail` migrated in 165 and 175 s on 42 machines, against a limit of 50 s. The [site copy](copy-at-link-rate.md) and the handling of slow nodes have changed since.
Where does the time go now? Does the run keep every promise, migrate in 100 s, and pause at most 15 ms above its worst control window?

One machine cannot answer that. There the sites share cores and a disk, so the copy's new rules do not apply, and 50 million rows do not fit on its disk.

## The answer

**Every promise held, and the migration took 86 s. The pause target is missed:** the worst pause was 544 ms, and the worst control window 364 ms.
The checker found no violation in 93.7 million operations and 51.7 million audited rows, and no request failed. The slowest write of the run took 1,155 ms.

This is **one run,** at 81d29b3b, and **its hosts were quieter** than the earlier ones. So the changes do not explain all of the gain, and the old code did not run on these machines.
The changes do explain the fewer bytes, and the copy's start at once on every node.

## Method

Each site had 12 store nodes of 6 cores and 3 control nodes of 2, and 12 generators had 6 cores. They were virtual machines with TLS, a real 30 ms link, `memory_mib: 8192` and a quiet period of 10 s.
Each node caps its replication at a twelfth of 2 Gbit/s. Traffic passes through tunnels on the machines' own cores. Every machine sampled its CPU, disk and threads each second, and the status was polled three times a second.

| Steal time | Before | After |
| --- | --- | --- |
| With every core spinning for 4 s, before the run | | 0-2%, and 6% on one machine |
| A machine's mean during the run | 2-53% | 0-23% |

## Where the time goes

*Before* is the second of an independent tester's two runs at 2893a8c2, with the first in parentheses. A machine has finished when the shards that it leads have.
Shares are up to the 90%, in percent of a site's cores: node process / tunnel and kernel / disk wait / **steal** / idle.

| | Before | Shares | After | Shares | Why the last were last, after |
| --- | --- | --- | --- | --- | --- |
| **Migration, s; limit 50** | **175** (165) | | **86** | | |
| Backfill, copy and verification; first cutover; purge | 151; 10; 12 | | 72; 8; 6 | | The cutover waits 7 s for the `mirror` gate |
| **50% / 90% / last machine** | | | | | |
| Backfill at A, s | 41 / 55 / 58 (40 / 66 / 68) | A 36 / 26 / 2 / **10** / 26 | 45 / 51 / 57 | A 37 / 27 / 2 / **4** / 30 | More work: two nodes took over the shards of a third that had fallen behind. Its threads ran 0.6 cores per node, and queued for 0.3 |
| Copy, s | 91 / 116 / 148 (102 / 119 / 133) | A 31 / 25 / 2 / **11** / 31; B 12 / 8 / 1 / **15** / 64 | 55 / 68 / 70 | A 34 / 27 / 2 / **4** / 33; B 19 / 7 / 1 / **7** / 66 | More work: the three nodes with 18 shards took 67 to 70 s at 1-2% steal, and all others at most 61 s |
| Its bytes; share of the link; the median shard's wait | 13.4 GB; 36%; 46 s | | 10.9 GB; 62%; 18 s | | No copy failed, against 37 shards before |
| Verification, s | 94 / 119 / 151 (104 / 122 / 135) | A 28 / 25 / 2 / **12** / 34; B 14 / 8 / 2 / **17** / 60 | 57 / 69 / 72 | A 34 / 27 / 2 / **4** / 34; B 19 / 7 / 1 / **7** / 66 | Waits for the copy, then takes 2 s |
| Purge, s | 4.5 / 11.5 / 12.5 (8.3 / 14.8 / 15.8) | A 7 / 4 / 2 / **7** / 79; B 24 / 25 / 2 / **15** / 34 | 3.3 / 5.5 / 5.5 | A 5 / 3 / 1 / **1** / 91; B 24 / 27 / 2 / **10** / 37 | Slower machines: a replica set with 24 and 28% steal. The purge is unchanged |
| **Median cutover, ms after the seal's proposal** | | | | | |
| Last shard sealed; drained; decided; open. Limit 40 | 87; 149; 154; 281 | A 17 / 18 / 1 / **11** / 53; B 13 / 15 / 1 / **17** / 55 | 84; 140; 143; 179 | A 16 / 18 / 1 / **4** / 61; B 12 / 14 / 1 / **5** / 69 | The first shard was sealed after 65 ms, drained after 98 and open after 147. Times per machine were not computed |
| **p50 / p99, ms** | | | | | |
| Write; read, before the migration | 27 / 166; 24 / 164 (22 / 158; 20 / 152) | A 25 / 24 / 2 / **13** / 36 | 16 / 49; 15 / 47 | A 24 / 27 / 2 / **3** / 45 | Not the disk, which was busy at most 34% of the time in any phase |
| Write; read, in backfill and copy | 38 / 197; 33 / 190 (32 / 979; 28 / 967) | | 24 / 77; 21 / 69 | | The worst window's write p99 was 152 |
| **Write pause: median, worst** | **489, 1,076** (1,704, 3,778) | | **182, 544** | | The four pauses over 300 ms were consecutive. Each came from a generator with 56-62% steal in that window. The next worst was the first, 264 |
| Control windows: median, worst | 399, 894 (2,213, 3,446) | | 172, 364 | | |

The limit is the link: 50 million rows of 223 compressed bytes, at 2 Gbit/s less 0.2 for the stream.

Three store nodes were reported to have fallen behind at some time, and a store node gave up a shard 49 times, five of them before the load began. One of them did so during the backfill, and two copies resumed under another leader.

## What stands in the way

- **The migration is within twice its limit.** The largest replica set must send 18 shards of 170 MB, which takes 55 s at its share of the link. It took 70.
  Equal sets would end the copy about 10 s sooner if they matched the others here. [That was judged useless beforehand](copy-at-link-rate.md#options-that-were-not-built), which this run puts in doubt.
- **The median write rises by half during the backfill,** as it did before. Its p99 rose 1.6 times, against 1.2 and 6.2 times. The worst window is three times the p99 before, and misses the target of twice.
- **The worst pause follows the generators' steal time,** and so do the control windows. The medians differ by 11 ms. These machines cannot resolve 15 ms between two maxima.
- **The seal takes 179 ms against a limit of 40.** A read within one site takes 15 ms here, and a cutover has several such hops besides the link.

# Holding the full load

## Problem

At 60,000 writes/s and 250,000 reads/s from 400 clients, with both sites and the generator on one 32-core machine,
the first version fell behind: median latency was 2.3 s and rising. During a migration it collapsed at half that load.

All runs below are single runs on a shared machine, where other work took 5 to 8 cores unless noted. They
were not alternated, so only large differences mean anything. A pointer chase measured 155-200 ns per cache miss with huge
pages and up to 380 ns without, and during some runs even a 4 MB working set missed the shared L3. The profiles are
flat and dominated by cache misses.

## Steady load

Two million rows, dual-shape, site B streaming, 9 store nodes per site, 10 s after a 15 s ramp.

| Change, each on top of the previous | Node loops, cores | Generator loops, cores | Write p50 / p99 |
| --- | --- | --- | --- |
| ZGC | 10.4, saturated | 8.8 | 2,343 / 3,195 ms |
| Generational Shenandoah on huge pages, for heap and malloc | 9.9, saturated | 9.4 | 264 / 1,004 ms |
| Record cache, memtable Bloom filter, no block compression, exact set of active shards in the client | 8.9 | 7.9 | 130 / 774 ms |
| Parallel collector; the client checks calls only when one is due; confined to 26 cores | 9.9 | 7.5 | 68 / 186 ms |
| Each loop pinned to a core (not kept) | 10.9 | 8.1 | 54 / 163 ms |
| 15 nodes per site, unpinned (not kept) | 12.6 | 6.9 | 2,540 / 3,588 ms |

Two rows bundle several changes. The profiles separate them:

- **Record cache and Bloom filter.** Row lookups fell from 24% of a node's samples to 10%. The cache is a ring outside the heap, because
  a heap cache would hand the collector tens of thousands of surviving objects a second.
- **Client tick.** Visiting every outstanding call each 25 ms took 20% of the generator, and grew with the backlog. It no longer shows in the profile.
- **Huge pages.** ZGC maps its heap as shared memory, for which Linux by default enables no transparent huge pages.

What remains in a node's loop: kernel TCP 29%, RocksDB puts 13%, encoding replies 10%, lookups 10%, and a flat rest. Half of the
generator is the kernel. A client sends 775 requests/s over nine connections, so requests almost never share a packet.

Wrong guesses: more nodes would lower each loop's utilization (they add wake-ups and shrink batches, and the machine ran out of cores); the
scheduler's queueing was the cause of the latency (pinning removed most of the generator's queueing and little of the latency).

## Collapse during a migration

At half load, latency rose to seconds at expand and stayed there. Four feedback loops were involved.

1. **Long loop iterations caused elections.** A loop read all the backlog of 400 sockets before it ran a timer, missed its heartbeats,
   and lost its shards. Leaders changed 1,288 times in 80 s. `ClientInputQuota` now bounds the client work per iteration; the next run, on an
   idle machine and with other JIT settings, had 70 changes.
2. **Probes multiplied the load.** A client that had heard nothing from a node for 200 ms probed the followers of each of its shards 50 times a
   second. Now one shard asks on behalf of the node until a successor is found. This change was not measured alone.
3. **Unpaced background threads.** 54 threads at nice 10 filled the machine. The suspected mechanism is that a starved Java thread holds up
   every safepoint of its JVM. `LatencyGovernor` replaced the nice value: background CPU at the start of backfill fell from 5.4 to 1.4 cores.
   That alone did not end the collapse.
4. **Recompilation.** Each phase takes branches that C2 had compiled as traps, in 24 JVMs at once. At normal priority the compilers took 15.7 cores at
   the start of backfill; at nice 10, 4.3 to 6.3; at nice 10 without traps and with less inlining, 3.4. C1 alone could not hold half the load even before the migration.

G1 is the default, although Shenandoah had no long pauses: G1 is in every JDK build and takes huge pages. Its young pauses were about 3 ms before
the collapse and 7 to 38 ms during it.

That version held a quarter of the load through a migration.

## What made the full load fit

The large gains came from the [storage engine](storage-engine.md) and from [I/O threads and poll pacing](transport-threading.md). Two smaller ones, from profiles of a node's loop:

- **Generated codecs.** A reflective record codec boxed every component. Bytecode generated from the same declarations cut decoding from 5.6% of
  the samples to 2.9%, and encoding from 6.7% to 4.6%. The first version used hidden classes, which need the record and the generator in one module, and so failed under a second class loader.
  An annotation processor would have needed another module and build step.
- **Rows stay encoded.** A read copies stored bytes into a `Row`'s wire form, and a receiver decodes on first use. This was not timed alone.

A third came later. **A session's usual answer is now in primitive fields**, and its recency in a counter instead of a linked list. Storing an answer fell from 6.8% of a leader's samples to 2.3%, in profiles from two machines.

JVM options, with 5 million rows at the full load on a quiet machine, at 607f6fe. Each line is one run, in this order:

| Options | Store cores before the migration | Write p99 per second, before | In backfill | Migration |
| --- | --- | --- | --- | --- |
| G1, 220 MiB young generation, trap limit 0 (first run on the machine) | 11.9 | 15-32 ms | 126-420 ms | 47.7 s |
| 900 MiB young generation, pre-touched | 11.1 | 10-13 ms | 49-97 ms | 36.9 s |
| The same with the JIT's default traps and inlining | 10.0 | 8-129 ms | 30-156 ms | 32.8 s |
| Shenandoah, trap limit 0 | 11.6 | 11-21 ms | 57-154 ms | 47.9 s |
| 900 MiB, trap limit 2 (kept), and a short scheduler slice (not kept) | 9.8 | 7-9 ms | 38-88 ms | 37.2 s |

The earlier trap limit of 0 was a wrong guess: it also disables C2's intrinsics, so each capturing lambda and array copy became a runtime call.

The first run on a new virtual machine was the slowest in every sitting, with about 100 s of waiting for the host's CPUs against 1 to 8 s later. The likely cause is that the
host maps the machine's memory on first use. So the table's first line overstates the gain of the second.

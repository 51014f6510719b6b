# The first cutover

## Problem

At the load of `postgres-match.yaml`, the first cutover paused writes for 350 to 520 ms and later ones for
about 32 ms. The target is 40 ms, and a user makes only the first.

## Trace

Every JVM ran with `-Xlog:class+load,gc,safepoint`. A class load on an event loop shows when that loop first
reached a piece of code. One run, with a pause of 427 ms:

| ms after the seal is proposed | Where | What runs for the first time |
| --- | --- | --- |
| 4 to 13 | Both sites | The seal arrives |
| 55 to 60 | Both sites | The decision arrives, and the target evaluates its first write |
| 65 to 135 | Target | The address tokenizer and its word lists load |
| 160 to 280 | Target | The list of place names loads |
| 250 to 440 | Target | The stream sender, reads and traffic counters, interpreted, with a backlog |

Each target node loaded about 250 classes on its event loop. The same translator load stalled the source site's
loops at expand, together with a 25 ms collection that class metadata triggered.

## First design: a rehearsal on the standby, from expand

Commit 00a7222 has this design. The second design, below, replaced it.

- **Translator preload.** The plan compilation before expand also translates sample texts, off the loop.
  `-XX:MetaspaceSize=128m` came with it, and was not timed alone.
- **Rehearsal.** From expand, a standby node runs two real `StoreNode`s, a driver and a router on a private loop and
  directory: 200 switches and 51,200 requests, in 7 s. A node without the optimizing compiler runs 4 switches.
  Loading a list of classes would link no lambda and compile nothing, and test requests on the real shards would need
  a flag in the protocol.

### Measurements

Each table has three alternating runs on 12 pinned cores of a busy 32-core machine (load average 50 to 78). Times are in ms.

The load and step order of `postgres-match.yaml`, with 1.5 million rows and 5 switches:

| | Before | Both changes |
| --- | --- | --- |
| First pause | 351, 374, 336 | 58, 46, 78 |
| Later pauses | 29 to 51 | 22 to 45 |
| Slowest write on entering expand and dual-shape | 264, 383, 360 | 350, 285, 155 |
| Write p99 during backfill | 34, 32, 32 | 77, 61, 98 |
| Expand to cutover, in seconds | 19.9, 19.0, 19.6 | 19.1, 17.9, 19.3 |

Each change alone, with 100,000 rows and 2 s between the steps. Here the site copy can end before the backfill, so the
standby backfills too and has loaded the translator by the cutover even without the preload.

| | Before | Preload | Preload and rehearsal |
| --- | --- | --- | --- |
| First pause | 104, 119, 157 | 105, 134, 184 | 64, 52, 51 |
| Slowest write within 2 s of expand | 272, 283, 276 | 71, 62, 156 | 184, 191, 144 |

So the rehearsal has a cost. With its compilations it takes 2 to 4 of the 12 cores while it runs, and here both sites share
those cores. It stays on because it removes 300 ms from the one cutover, and a real standby has its own machines.
On 2 cores, one pair of `smoke.yaml` runs had first pauses of 500 ms before and 321 ms after.

### What did not help, and what remained

- A rehearsal of 40 switches on the source nodes too: first pauses of 64 and 60 ms against 58 and 65 ms, and slower
  writes after expand (233 and 199 ms against 138 and 103 ms). It was a one-line variant and was dropped.
- Wrong guesses: clients already connect to the standby's leaders in advance, LZ4 loads at start, and Zstandard and
  xxHash are not on the cutover's path.
- The 40 ms target is still missed. A trace with `-Xlog:deoptimization=debug` shows no single cause for the other 25 ms:
  the source generates method handles and loads its stream receiver, each store node deoptimizes three or four methods,
  and the load generator runs its probes for the first time.

## Second design: a whole migration on every node, after its start

At a higher load the first design failed in three ways. It compiled during backfill, when cores are scarcest. It left the source cold for
dual-shape and backfill, and the control leader cold for the plan. And it had no socket and no follower, so it missed code and gave the
compiler a wrong profile for the rest.

Now each node runs two control nodes, six store nodes and 16 clients in its own process, on loopback sockets, through every phase and seven
switches. A store node sends 60,000 requests and a control node 100. After that, a class-load trace of a real migration shows under ten new classes on a source node,
and about a dozen on a target node, against 250.

A third of `dovetail-local` (three store nodes per site, 400 clients, 300,000 rows) at 40% of its load, on 11 pinned cores of a busy machine.
One run each, in this order. The data path also changed between the rows, except between the second and the third.

| Build | Expand active after | Slowest write from expand to read-flip | First pause | Eight later pauses |
| --- | --- | --- | --- | --- |
| b38477a, first design | 0.99 s | 2,130 ms | 356 ms | 168-285 ms |
| a963306, first design, batched release | 1.09 s | 3,113 ms | 570 ms | 166-305 ms |
| The same with the second design | 0.27 s | 362 ms | 192 ms | 129-219 ms |
| 0de6147 | 0.20 s | 185 ms | 109 ms | 86-110 ms |

The rehearsal alone, at defc080: the load of `postgres-match.yaml` with 500,000 rows and nine switches, in three alternating runs.

| | Off | On |
| --- | --- | --- |
| First pause | 98, 88, 82 ms | 24, 42, 23 ms |
| Worst later pause | 38, 33, 29 ms | 61, 31, 20 ms |
| Expand active after | 0.63, 0.86, 0.70 s | 0.16, 0.14, 0.13 s |
| Slowest write in the second of expand | 116, 115, 100 ms | 27, 23, 27 ms |
| Store cores before the migration | 2.5, 2.7, 2.0 | 2.0, 1.9, 2.0 |
| Loading the rows, right after the start | 2.7, 3.4, 3.6 s | 9.6, 10.9, 11.5 s |

### A rehearsal does not compile what it runs

`-Xlog:jit+compilation` showed `WriteEvaluator.evaluate` and `ReadHandler.execute` reaching the optimizing compiler only at the real
cutover. HotSpot raises its thresholds while its queue is long, and drops queued methods that have stopped running.

| One JVM | Store and plan methods optimized | CPU time |
| --- | --- | --- |
| 60,000 requests | 248 | 29 s |
| 150,000 requests | 310 | 39 s |
| 60,000 requests; `Tier4LoadFeedback`, `Tier3DelayOn` and `TieredCompileTaskTimeout` raised (chosen) | 300 | 31 s |

With the flags, and half of the requests writes, the target site's optimizing compilers used 0.16 cores in the 5 s after the first seal, against 0.88.

### Costs

- A store JVM spends 25 to 30 s of CPU time and a control JVM about 10 s, on a loaded machine. With 12 nodes on 11 cores, loading 300,000 rows
  right after the start took 9 to 15 s instead of 4.5 s. So the rehearsal is off when nodes outnumber cores by more than a tenth.
- After a power loss of 2-core machines, the control node's rehearsal delayed its site's recovery from 10.6 s to 13-14 s. A restarted node now waits 20 s.
- It cannot know the user's plan. It covers the installed translators, and a `transform` is only loaded before expand, not compiled.

### Options that lost

- **The JDK's AOT cache**, trained on a rehearsal (41 MB). It lowered a later rehearsal's CPU time from 25 to 21 s, and a control node's from 11 to 7 s. It holds no
  machine code, so it cannot replace the rehearsal, and it needs a training run per build. Not adopted.
- **Shadow reads at the standby** (not built). They would warm neither writes, backfill nor the control leader, and would double the read traffic.
- **A nice value for the rehearsal's threads** (not built). A starved Java thread delays every safepoint of the real node.

### The stall at expand was also a connection storm

With compiled code, the load generator still sent 90 to 170 ms late in the second of expand, in each of four runs. Every client learns every standby leader then, and opened all those
connections at once. Each first connection now waits a random time of up to 3 s. In the next run, the send delay in that second was 42 ms and the slowest write 119 ms, against
250 to 420 ms. Later runs at 70% of the load, with I/O threads and the cores saturated by backfill, still had send delays of 130 to 170 ms there.

## Expand without a rehearsal

With 102 processes the rehearsal is off, and expand took 3.9 to 5.7 s. A class-load trace of 18 processes on 3 cores showed why. Of 2.99 s, the control leader waited 2.5 s
for the nodes to prepare the plan: about 0.5 s for the YAML parser, 0.8 s for the lexicon and 0.8 s for the gazetteer. After the epoch, linking Zstandard loaded 450 more classes on each node.

Every node now loads these once it is ready. With the plan preloaded, that wait was 0.11 s and expand took 0.44 s. The Zstandard preload was not timed alone.

102 processes, 1 million rows and 6,200 requests/s, one run per row. The builds also differ in other changes.

| Cores | Build | Wait for the plan | Expand command | Write p99 in the next 5 s | Dual-shape, 5 s later |
| --- | --- | --- | --- | --- | --- |
| 32 | Before | not recorded | 1.66 s | 297 ms | 0.11 s |
| 32 | Preload | not recorded | 0.84 s | 791 ms | 2.03 s |
| 14 | Preload | 1.15 s | 3.85 s | 2,408 ms | 0.92 s |
| 14 | Preload, background work paused | 0.50 s | 1.16 s | 528 ms | 0.83 s |
| 14 | Preload, copies held until expand is active | 0.39 s | 5.77 s | 1,860 ms | 0.46 s |

So on 14 cores the preload does not shorten the command. The nodes use 11.4 of them before expand, and 96 site copies then overload the machine, the control leader and the generator included.
Holding the copies until expand is active gained nothing, and was dropped. `migrate pause` before `migrate start` keeps the copies out of the epoch change.
The second row already had a write p99 of 80 ms before expand, against 7 ms in the first, and that is not explained.

## What the rehearsal did not compile

At the full load the first switch was still the worst: 128, 132, 143 and 188 ms in four runs, against 81 to 173 ms for the later ones. In a trace, the target's leaders had the decision
after 71-74 ms, but committed the handover after 85-131 ms. A warm switch takes 5 ms for that. `-Xlog:deoptimization` named the methods that most of the six target nodes discarded in that switch:

| Discarded | Why the branch was new | Change |
| --- | --- | --- |
| The tokenizer, the lexicon and the street and postal code grammars | The standby receives converted rows, so it had translated only the rehearsal's addresses | Every replica inspects its first 5,000 rows during verification |
| `SessionTable.findResult` and `addReceipt` | The rehearsal's clients had all written before the compiler began to profile | Each step adds two clients |
| `EntryCache.append`; `ClientOutputQueue.addFrame`; Netty's allocator | The burst grows a ring, fills a batch and takes large buffers | A larger first ring, and scans of 1,000 rows. Not traced again |
| `PacedTask.requestRun` | No rehearsal or stream had reached the rate limit | None |

After the first two changes, the translator and the session table were no longer in the list, and two runs had first pauses of 112 and 113 ms, against 97 to 121 ms for later ones.
Another cluster took three cores during most of these runs, so the list is better evidence than the pauses. The sample also covers a plan's own expressions, which the rehearsal cannot know.
[Mirrored requests](mirrored-requests.md) have since replaced it.

Without effect, in one run each:

- **No traps in the load generator** (`PerMethodTrapLimit=0`): its seven deoptimizations were gone, and the first pause was 132 ms against 128.
- **`PerMethodTrapLimit=1`** in every JVM: about as many deoptimizations, and 112 against 113 ms.
- **Rehearsal clients at the other site.** The branch that they were meant for belongs to clients with no site, and the rehearsal took 14-15 s instead of 13.

**Wrong guess:** that the preflight's garbage collections, 22 to 43 ms after a backfill, left a backlog at the seal. They ended 73 ms or more before it.

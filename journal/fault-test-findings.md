# Findings of the fault tests on real processes

No run lost an acknowledged write or gave a wrong answer. The bugs below cost availability, or left a check
undecided. The simulator could not find them: it has no memory limit, JIT compiler or real file system.
[Its own findings](simulator-findings.md) are separate.

Unless noted, figures are from one 8-core VM that runs both sites (12 processes) and the generator, at 1,000
writes/s and 4,000 reads/s. That load keeps half of the cores busy before any fault.

## Large rows exhausted a node's memory

Eight clients sent 1,600 rows of 200 KiB to nodes with `memory_mib: 512`. One node exited for lack of direct
memory, and one for lack of heap. 800 concurrent HTTP writes also stopped a node.

Every queue had a bound, but per connection and regardless of the memory cap: 64 MiB to a node, 32 MiB to a
client and 1 MiB per HTTP body, against 48 MiB of direct memory. The Raft backlog was a fixed 32 MiB.

Output queues now share an `OutputBudget`, large HTTP bodies share a `BodyBudget`, and both budgets and the backlog
follow the memory cap. A plain total would let one frozen peer block all others, so only a queue above an equal
share drops frames. A dropped reply costs a client 1.2 s, so its reads get `OVERLOADED` before that point.
Test: `BoundedMemoryIT`.

Requests held during a seal are still bounded per shard only, at 16 MiB each.

## A backfill restarted from its first row after each power loss

On six machines, a throttled backfill of 33 s took 171 s, and a purge's progress fell back to zero when its site
lost power. The cursor is saved by a checkpoint, and only log growth triggered one. A rewrite logs nothing, so
under a light load hours of work could be repeated. A rewrite now checkpoints every 5 s.
Test: `NodeFailureIT.aBackfillWithoutWritesResumesFromItsCursorAfterARestart`.

The reported row count still starts again at zero after a restart, although the work does not.

## A node was ready again with corrupt files

A block checksum failure stopped the node, and the next start restored that shard. The node then reported ready
with three more corrupt shards. Stopping a peer, which readiness permits, and reading one of them left the
site without a quorum. A node that has found one corrupt store now verifies all its stores at the next start.
Verifying at every start would make each restart read the whole disk.
Test: `SelfRepairIT.aCorruptDataBlockStopsTheNodeAndOneRestartRepairsEveryShard`.

## JIT compilers starved the event loops

In `rollback-faults`, requests stalled for 3.5 s when an unthrottled backfill began while a node restarted.
Leaders stepped down because their last follower was silent.

Two guesses were wrong. The preceding step had wiped a node, but another seed stalled without a wipe. The collector's
log showed no allocation stall above 24 ms. Per-thread scheduler statistics gave the cause: event loops
waited for a core twice as long as they ran, and C2 threads took 40% of the machine. `ThreadPriorityPolicy=1`, set to
lower the background threads, also raises the compilers to nice -4 when the process may do so.

| Nice value of the compilers | Slowest write, three alternating runs |
| --- | --- |
| -4 | 3,588, 3,113, 2,703 ms |
| 0 | 2,212, 1,819, 2,441 ms |
| 10 | 1,122, 1,843, 2,228 ms |

The rest is a lack of cores: six nodes compile and run the same backfill on eight.

## Leadership returned to a restarted node all at once

The first full run of `switch-faults` had a worst pause of 1,325 ms. The three worst switches had lost their control
leader, so the abort path was the first guess, and wrong. In seven of the nine switches traced, the history showed that the
slowest writes were sent *before* the switch, all to the shards of the node that the previous fault had restarted.

That node took back all its shards 260 ms after it was healthy. Its request path had never run, and all 40 clients
began their handshakes at that moment. In the worst case it answered nothing for 0.4 s, then 3, 9, 12 and 21 clients in
successive tenths of a second.

Clients now probe a failed preferred leader every 250 ms, so they connect before the handover. Groups hand over after
2 to 8 election timeouts, by group id. The table gives the slowest write around each kill and return of a leader, with no
switch, from alternating runs of six kills on two VMs.

| Variant | Kills | Least | Median | Worst |
| --- | --- | --- | --- | --- |
| Before | 18 | 327 ms | 598 ms | 1,032 ms |
| Clients reconnect early | 18 | 199 ms | 314 ms | 552 ms |
| And staggered handover | 24 | 144 ms | 200 ms | 299 ms |
| Both, with compilers at nice 0 | 24 | 135 ms | 208 ms | 276 ms |

Two full runs of `switch-faults` then had worst pauses of 962 and 858 ms.
Test: `FailoverTest.reconnectsToThePreferredLeaderBeforeItLeadsAgain`.

## The checker could not decide a hot row after a site outage

Ten power losses of a site or of both left 692 unanswered writes on the hottest key. The first read after an outage
saw the result of several of them, out of about 290, and the search reached its limit. The run counted as failed.

The first attempt searched only the writes nearest to the outage's start and end. It did not decide the row, and was dropped.
`WriteSelector` instead uses the fact that a digest is a sum: it enumerates the translated columns and the other columns
separately, and joins them on the read's digest. The search then runs over the selected writes only. It can turn
"undecided" into "pass" only by finding a full linearization. The same recorded history then passed.
Test: `LinearizabilityTest.findsTheFewAppliedWritesAmongHundredsThatTimedOut`.

## A test waited for a write that never came

The full-disk test started an idle node under a 1 MiB file size limit, and hung: only a busy log prewrites a segment.
`SelfRepairIT.aWriteFailureUnderLoadStopsOnlyThatNode` replaces it, and sets the limit on a shard leader under load.

## A lost request cost 1.2 s

One switch with a single fault paused a write for 1,680 ms, on a machine that ran four clusters. Split votes and stacked election
timeouts were the guess, and were not found. These are the worst simulated pauses in ms, over ten moments of a switch with a 30 ms link:

| Fault of one leader | Control | Source | Target |
| --- | --- | --- | --- |
| Killed | 63 | 69 | 128 |
| Frozen | 270 | 342 | 331 |
| Cut off from its peers only | 271 | 342 | 457 |
| Sends but receives nothing | 669 | 735 | 699 |
| Isolated for 100 ms | 305 | 242 | **1,406** |

The shortest fault was the worst. It loses requests but changes no leader, so the client waited for its attempt timeout of 1.2 s. The client
now resends after about 400 ms, and the same survey gives 535 ms. One such timeout fits the 1,680 ms, and two fit the 2,828 ms below, but
neither run was kept, so that is an inference. Test: `CutoverScheduleTest.noWritePausesOverOneSecondWhenOneLeaderFails`.

On real processes with 11 cores to themselves, 21 switches of `switch-faults` at 5ec57d6 then had a worst pause of 672 ms, and 35 at e124338 one of 418 ms.
Both were an isolated target leader.

## A site was slow to return from a power loss

On 2-core machines, a primary site that lost power for 2 s served again after 17 to 20 s. Restart recovery was the suspect, but needs only a few round trips.
The time is CPU time of cold JVMs. With a control and a store node pinned to two cores, class-load timestamps showed:

| Step of the store node | Seconds |
| --- | --- |
| The `node run` launcher's own JVM | 1.2 |
| JVM, configuration and Netty | 2.2 |
| The TLS key, for which Netty loaded Bouncy Castle from its signed jar | 1.2 |
| Reading the log and opening the stores | 1.5 |
| Handshakes with peers and 40 clients, recovery and elections, mostly interpreted | 2.7 |
| Applying a full log again | 1.5 to 4 more |

The JDK now parses the key. Only log growth caused checkpoints, so even a lightly loaded node applied hundreds of MB again; `CheckpointTimer`
limits that to 20 to 40 s of writes. Seconds from the start of the processes until all 16 shards have a leader, with TLS, 600,000 rows and 5,000 requests/s:

| Variant | Three restarts |
| --- | --- |
| Before | 11.3, 10.4, 9.1 |
| Key parsed by the JDK, alternating with the first row | 9.8, 9.6, 9.3 |
| And after the timer's checkpoints, measured last | 8.2, 7.5, 8.2 |

These were kills with a warm page cache, not power losses. A class data archive saved another 1.8 s in one run, but takes 10 s to
create from a running node, so it is left to `jvm_options`.

## A rehearsal starved a site that had just restarted

On six 2-core machines at 51ffd36, three minority faults outside any switch delayed writes by 2.1, 2.5 and 3.1 s. The other 15 cost at most 1.8 s, and
most about 0.5 s. All three came 30 to 40 s after the primary site had lost power, and the logs showed a [rehearsal](first-cutover.md) running in each of its
store nodes. A restarted node already postponed its rehearsal by 20 s. That shortened the outage, but moved the cost to a time when cold code serves the whole load.

A restarted node now also waits until its machine has 1.5 idle cores. Never rehearsing after a restart would leave a restarted standby cold for its first cutover.
The comparison cut the primary site's power, restarted it with each build in turn, and partitioned one of its machines 31 s later:

| Variant | Slowest write, three alternating trials |
| --- | --- |
| Rehearsal after 20 s (e9db2ed) | 1.5, 1.2, 2.3 s |
| Only with idle cores (5c9d8ba) | 0.6, 0.5, 0.6 s |

The cost: a restarted node on a machine that stays busy never rehearses. A rehearsal that has begun does not yield if the load then rises.
Test: `IdleCoreGateTest`, which covers the gate but not its use by a real node.

## The first power-loss run recycled no file

That run throttled the backfill and the purge, so that many faults would fall inside them. An inotify log of the run files showed 7,702 creations and no rename:
a throttled node is idle between steps, and an idle node deletes its spare files. The second run used 4 million rows and no throttle. It logged about 80 renames, and both sites
lost power within a second of two of them, during the purge.

The 18 outages of a primary site lasted 14 to 18 s, and one 23 s, with the power off for 2 s. The kills above had suggested about 10 s, with a warm page cache.

## Switch pauses after the redesign

The same switch faults ran on 7 cores per cluster before and after the new storage engine, router and elections. Four clusters shared the machine before and two after, so
the gain is not the code's alone.

| Commit | Faults inside a switch | Median | Worst |
| --- | --- | --- | --- |
| bc0730c | 221 | about 390 ms | 1,680 ms |
| e9db2ed | 221 | 222 ms | 697 ms |

A killed node resets its connections, and costs a median of about 190 ms. A frozen or isolated one needs an election timeout, and costs about 385 ms.

`switch-faults` fails one node, but the promise covers any minority, so `switch-minority-faults` fails three at once. At e9db2ed, the four slowest switches of each run
had all lost the control leader, and sealed twice.

## 102 processes starved the generator

The first run of `hundred-processes`, on 14 cores, violated P5 with a pause of 86 s. The reported writes took about 0.1 s once sent; the rest was send delay. At 6,200 requests/s `bench` uses
one thread, which competed with about 100 runnable ones. The generator got 0.4 cores and needed 0.7.

The store nodes used 10.7 cores, so a busy loop was the first guess. A node's profile was flat: socket calls, wake-ups, Raft messages and timers, in interpreted or C1 code. The 96 nodes use 5.5 cores at 31 requests/s,
9.4 at 1,860 and 10.6 at 6,200. The same workload and seed passed with `--threads 6`. The product was not changed, and its idle cost of about 0.05 cores per node remains.

## Not explained

- At db71c56, one of three `rollback-faults` runs had a switch pause of 1,135 ms.
- On six 2-core machines at da7cf5e, a switch among partitions and power losses paused a write for 2,828 ms.
- A 4 s partition between the sites began at a switch's decision, and paused writes for 7.1 s. No site may write until the decision arrives, which explains 4 s.
  [Two causes](partition-recovery.md) of up to 1.8 s more were found and fixed on one machine. That does not account for all of it.

# Independent audit

The project's checker, load generator and simulator were written beside the store, and could share its
misreadings. A model that wrote none of them built [audit/](../testing/audit/README.md) from the documents.

## What is promised

| Promise | Checked by the audit |
| --- | --- |
| P1: acknowledged writes survive, readable in both shapes | Yes. Every row is read after a rollback to baseline, before contract, and after site A is switched off. |
| P2: rows are linearizable, versions never repeat, shapes agree | Yes. |
| P3: one writable site; stale epochs are never applied | Yes. |
| P4: backfill and purge change no value or version | Yes, with backfill throttled so that writes overlap it. |
| P5: a pause of at most 2 s; a retry applies once and gets its first answer | Yes, over HTTP. |
| P6: every rollback keeps the data | Yes, one phase at a time and from cutover to baseline. |
| P7: kill, pause, isolation, old or empty disk | Yes. Wrong clocks, corruption and power loss: no. |
| A row reads back exactly as written; null, empty and absent differ | Yes. |
| Saving an unchanged address leaves the other shape alone | Yes. Every generated address changes in a round trip. |
| A 503 was not applied | Yes, for writes without an `Idempotency-Key`. |
| Each phase's readable, writable and default shapes | Yes. |
| A scan returns each row once; no row file keeps a purged address | Yes, since the [second audit](#second-audit-after-the-new-storage-engine). |
| A cut-off client is relayed; no file at all keeps a purged address; the row count is exact; memory stays in its budget | Yes, since the [third audit](#third-audit-after-companion-files-and-relaying). |
| Seals are `switch_interval_ms` apart; an interrupted site copy continues | Yes, since the [fourth audit](#fourth-audit-after-resumable-copies-and-the-switch-interval). |
| Unparsed addresses, failed translations, other plan operations, evicted keys | No. |

## Design

| Option | Verdict |
| --- | --- |
| Search for a linearization | Exponential on contended rows, and needless: replies carry versions. |
| Order writes by version, and bound each one's time (chosen) | Needs every write's outcome, so clients retry until they get one. Writes that are never retried go to rows of their own, and reads reveal their outcome. |

Expected values come from the audit's own address parser, not from the product's translator.

## Results

Local processes on six cores that other processes shared, with a 20 ms round trip between the sites.

| Commit | Shards, clients | Requests | Faults | Switches (aborted) | Slowest write in a switch | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 5ba9938 | 6, 16 | 75,887 | 82 | 67 (6) | 0.71 s | 0 |
| 5ba9938 | 8, 48 | 113,827 | 111 | 82 (3) | 0.97 s | 0 |
| cc0c7d0 | 4, 48 | 120,857 | 109 | 73 (8) | 0.68 s | 0, after one false positive |
| 00a7222 | 8, 48 | 137,428 | 111 | 75 (4) | 0.93 s | One scan page with a wrong epoch |
| bc0730c | 8, 48 | 118,605 | 100 | 83 (6) | 0.56 s | 0 |

In the first run, 1,620 repeated writes got their first answer: 495 with the other site primary, 105 after
their shape was discarded, and 84 after it was contracted.

## Findings

**A scan page carried the wrong epoch.** A page of `v2` rows named the epoch that had discarded `v2`.
The page is read off the event loop, and the reply takes the shard's epoch when it is sent. The rows were
correct for the previous epoch, which the request overlapped, so no promise was broken. Such a page is now
retried (bc0730c). `RequestScheduleTest` forces the schedule, and fails without the fix.

**The audit's own false positive.** A 410 for `v2` named a dual-shape epoch. An abandoned attempt had been
refused in expand, and its retry, also sent in expand, got that recorded answer with the current epoch.
The check now compares a refusal with the epochs that the write's attempts carried. A planted refusal of a
writable shape is still reported.

## Can the audit fail?

It reports all 15 violations that `plant.py` adds to a history. It also ran against broken builds:

| Removed from the product | Result |
| --- | --- |
| Deduplication and the epoch check | 2,201 changed answers, 2,492 stale-epoch reports and 1,015 others |
| ReadIndex | **Missed**, in a run with 106 faults |
| ReadIndex, with a new fault | 327 order violations and 188 missing rows |

The clients of a frozen node had sent their reads before its successor wrote, so an old answer was
legal. The new fault queues reads 1.5 s into a freeze, and hides the peers' messages when the node
resumes. Only the last two runs above have it.

## Review of changed tests

These were reviewed by reading.

| Change | Verdict |
| --- | --- |
| The checker's `WriteSelector` | Sound and as strict. It runs only after an undecided search, and passes a row only if the same search finds a linearization with a subset of the unanswered writes. |
| The full-disk test (ff60ad7) | As strict for a store node: exit status, message and rows, now under load. The removed test failed a control node's write at start-up, which the new one does not. |
| `PURGE_AFTER_ACTIVE` names the retiring epoch | Correct. A purge in a pending contract or discard still fails it. |
| The final check waits for a former replica's files | Acceptable. Files that remain still fail it, but it allows their deletion after the purge has ended. |
| A former member counts as damaged | A weaker fault model, not a fix. The excluded schedule loses two disks of three, so it is outside the majority assumption. It is now a stated limit of P7. |

## Three doubts, tried on real processes

- **An `Idempotency-Key` reused for another write.** Another value or method is applied as a new write, as
  documented. Repeating the first request afterwards returns its first version and changes nothing.
- **`migrate discard`.** It is refused during a migration and without confirmation. Afterwards `v2` is
  unknown, a row written in `v2` keeps its version and its `v1` text, and the next attempt derives `v2` again.
- **`node drain`.** The node ends with no replica. A drain that would leave fewer
  nodes than replicas is refused. `--undo` works, but its output and the history call it `node add`.

A second reader checked the change to `is_status_allowed`: it accepts a refusal only if that attempt or an earlier one of the same write carried an epoch in
which the shape was not writable, which is what a recorded final refusal means.

## Second audit: after the new storage engine

After b38477a, the storage engine, translation, the transport's threads, the client router and parts of Raft were replaced.
Another model that wrote none of them read the changes and repeated the audit.

### The audit was too small

Its 1,216 rows were about 0.2 MB, so each store was one section of one run. It now also has 2,400 rows of 16 KB on average, at the
minimum `memory_mib`. Polling the directories during one run showed 1,528 run files and 303 compactions. Two checks were added for
what a new engine can break: whole scans (`missing_row`, `repeated_key`), and purged addresses in row files (`wrong_v1_files`).
With 14 nodes on one machine, none had I/O threads. From the third run on, the audit enables them.

### Runs

Each run draws new random numbers. "Shared" is ten cores that builds and simulations kept overloaded. On six cores, nodes use the serial
collector unless G1 is named.

| Commit | Cores | Shards | Requests | Faults | Switches (aborted) | Slowest write in a switch | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ad69893 | Shared | 6 | 131,861 | 142 | 51 (4) | 2.06 s | One `long_pause` |
| 607f6fe | Shared | 6 | 243,730 | 106 | 63 (4) | 1.85 s | 0 |
| defc080 | Shared | 8 | 254,218 | 111 | 70 (7) | 2.96 s | Five `long_pause`, in one switch |
| e9db2ed | 6 | 8 | 201,578 | 116 | 69 (10) | 1.77 s | 0 |
| e9db2ed | 6 | 4 | 197,588 | 109 | 72 (5) | 1.42 s | 0 |
| e9db2ed | 6, no I/O threads | 12 | 209,156 | 115 | 75 (6) | 1.24 s | 0 |
| 5c9d8ba | 6, G1, rehearsal | 6 | 229,962 | 105 | 68 (1) | 1.34 s | One `wrong_v1_files` |
| b2ef7bd | 6 | 8 | 204,975 | 105 | 70 (5) | 1.52 s | 0 |
| b2ef7bd | 6, G1 | 6 | 211,307 | 112 | 70 (7) | 1.23 s | 0 |

**The first run's `long_pause`.** The write took eight attempts over three consecutive switches. It spent 1.03 s waiting for nodes, at most 0.71 s
at a time, and 1.03 s in the audit's client, of which 0.25 s were its backoff. All 65 clients shared one Python interpreter lock, which the
large rows now kept busy, and a second cluster ran on the same cores. The clients now run in three processes,
which nearly doubled the requests of a run. The limit and the check are unchanged.

### Findings

**Snapshots kept unbounded memory.** A verification's snapshots keep each shard's memtable after its flush, and the budget did not count those.
With 12 shards, `memory_mib=512`, a paused verification and 18 MB of writes to one key after another, two of three nodes ran out of direct
memory and writes timed out. The model that wrote the engine had found it too. With 25e4019, the same steps apply every write.

**A replica that was still applying its log won an election.** A node answered `/readyz` 4 s after its restart, and 1.8 s later a leader was
killed in a seal. The restarted node had the whole log and the first rank, so it won two shards, but served them only after 1.4 and 2.1 s.
Writes paused for up to 2.96 s, which breaks P5. Since e9db2ed such a replica ranks last, hands leadership on, and is not ready.

**A link cut of 1.5 s let `detach` skip the purge.** The command was waiting for the purge, and its gate took the old site for unreachable.
A replica there that had been down kept its `v1` addresses. The documents allowed that for an unreachable site, but the step is
irreversible and the link healed a second later. Since b2ef7bd the gate also needs a node that has been silent for `dead_node_timeout_ms`.
With a paused purge and a cut of 6 s, 36 row files kept addresses before that fix, and none after it.

Doubts that were tried and not confirmed:

| Doubt | Experiment | Result |
| --- | --- | --- |
| A recycled file keeps purged addresses | Search every file of a cluster with 600,000 rows | 72 row files had one before contract, and none when detach returned. No file of any kind had one 15 s later. |
| The address parser's reused buffers make a result depend on the previous text, so that replicas diverge | 3,000,000 mutated addresses through the old and the new parser, on one thread | 793,057 parsed; no difference and no exception |

Reading found no race in the engine's reference counts, reservations and file recycling, in the hand-over of sockets to I/O threads, or in
the per-thread translation buffers. Reading cannot exclude one.

### Can it still fail?

In one history it missed a planted refusal of a writable shape. That write's earlier attempt carried an epoch in which the shape was not
writable, which excused the refusal. But the attempt had got a 409, which records no answer, so the check now ignores such attempts.
It then reports all 18 planted violations in each history of e9db2ed and b2ef7bd, and those histories still pass.

It also ran against two broken builds:

| Defect | Result |
| --- | --- |
| Compactions drop every tombstone | The run failed early, because the product's own verification found replicas that differ. |
| Scans skip keys that end in 777, and spare files are neither awaited nor deleted | 41 `missing_row` and one `wrong_v1_files` |

### Review of changed tests

| Change | Verdict |
| --- | --- |
| A former member no longer counts as damaged | Stricter. It reverts the weakening noted above. |
| The simulator runs the production engine | Stricter overall: faults reach the real files, and `PURGED_COLUMNS` reads spare files too. |
| The simulator opens stores with `openVerified` | As strict as before. Production opens them lazily, so corruption that a later read finds is covered only by `LsmCorruptionTest`, `ShardStorageTest` and `SelfRepairIT`. |
| `HashStateMachine` allows a checkpoint while it awaits a snapshot | Follows the changed contract of `requireSnapshot`. `ShardReplica` changes nothing before that call, so the checkpoint is of a valid state. |
| `deadControlNodeAtEachSiteBlocksNoSwitch` restarts no node | Stricter: the voters must move while that node is dead. |
| `SelfRepairIT`, `ShardStorageTest` | The same faults on the new files |
| The checker's `IncrementalSearch` | Sound. `Replay` validates each step, no write is used twice, and a failure leads to the full search. |
| The checker's digests from the wire form | As strict: still 32 bits per value, and now including its type |
| `LsmModelTest` checks a crash key by key, not as a prefix | That is the contract: the log's replay repairs any subset of later writes. |
| `NodeFailureIT` expects a count above 0 while paused, and then exactly 200 | As strict. A lost checkpoint fails the first, and a lost cursor the second. |
| The simulator's final check waits for spare files (f5e7b2f) | As strict. A spare that stays still fails it, and the new scripted test fails without the `hasDeletedData` guard, which was tried. The seed showed a limit, now stated under P1. |
| `MigrationIT` pauses the purge; most process tests skip the rehearsal (c0ac235) | The same assertions. `BoundedMemoryIT` keeps the rehearsal. |
| Four more seeds pass only since f5e7b2f | No hidden bug. Each node had purged, crashed, and was being rebuilt from the log or a snapshot at the final check. |
| `detachLetsThePurgeEndWithSiteASwitchedOff` silences the site's store nodes (b2ef7bd) | The same assertions. The fixture now models what the gate measures. |

## Third audit: after companion files and relaying

After 5792bd0, purge became a deletion of files, run files were mapped into memory, and clients got relays. A model that wrote none of this
read the changes and extended the audit.

### New faults and checks

| Added | Shown to fail by | Result |
| --- | --- | --- |
| Gateways are cut off from a node or a site for 2.5-4 s; the pause limit still applies | A build that relays nothing | 29 `long_pause` in 2,046 writes, worst 4.8 s. With relaying, on an idler machine: none in 7,665, worst 0.94 s. |
| A node of each site is killed when its first companion files are gone. The search covers every file, and deleted ones that are open. | A build that never erases the Raft log | `wrong_v1_files` |
| `wrong_row_count` | A build that does not count deletes | 6,090 for 3,242 rows |
| `memory_exceeded` | A heap of 450 MiB in a budget of 512 | All 8 store nodes, up to 569 MiB |

The audit reports all 20 planted violations. Its nodes had up to 21 row files mapped, and 3 to 5 stores left to purge at each kill.

### Runs

The host withheld 3-32% of the CPU time during these runs, and other clusters shared the disk. A restart took 6-12 s, against 3.5 s an hour earlier.

| Commit | Cores | Shards | Requests | Faults | Switches (aborted) | Slowest write in a switch | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ce6a19d | 6, G1 | 6 | 178,735 | 151 | 109 (4) | 2.77 s | 17 `long_pause` |
| ce6a19d | 6 | 8 | 185,117 | 166 | 121 (4) | 5.23 s | 24 `long_pause` |
| d0a3355 | 12 | 6 | 199,899 | 163 | 105 (8) | 2.99 s | 7 `long_pause` |
| d0a3355 | 12 | 8 | 219,791 | 150 | 132 (5) | 1.70 s | One `wrong_status` |
| 839266d | 12, shared with a second cluster | 6 | 426,541 | 154 | 124 (3) | 2.01 s | One `long_pause` |

No run was clean, and none lost data or returned a wrong row. One more run of d0a3355 was stopped early, unchecked, to free its cores for the last one.

**The long pauses.** Seven in the second run came from the gateway's seed, below. Each of the other 41 overlapped 2 to 6 switch commands, which are 200 ms apart.
An HTTP caller names its epoch, so a retry that is slower than that gap meets the next seal. No attempt of those took over 2 s, and all but one took at most 1.22 s.
That one took 1.99 s; its first 1.2 s had no fault, and were not explained.
Up to 1.5 s of a write passed inside the audit, where a thread waited up to 0.68 s to send an immediate retry. The 48 clients now run in six processes. The limit, the check and the
faults are unchanged, and a second reader checked that. That doubled the requests of the last run. Its one long pause took six attempts over five switches, the longest 0.92 s,
while every client was cut off from site A. So such a series can exceed 2 s without the audit's own delay. P5 now says that its bound is for one switch.

### Findings

| Finding | Found by | Fix |
| --- | --- | --- |
| Closing a store left its companions open and mapped. After a discard and a contract, 21 deleted files with purged addresses were still open. | Reading, then the new search | 6144fd3 |
| Nothing bounded the number of mappings, and a failed one stops the node. | Reading | 6144fd3 |
| A node that was down when the purge ended kept the addresses in its log: 20 and 26 files in the first two runs. It was a stated limit, but a purge now ends 3 s after a node falls silent. | The new search | 096de83; the check now allows no such file |
| A gateway thread knew only its own node until its first request. Cut off from that node, it never learned a relay: 503 after 10 s, against 0.06 s on a used thread. | `long_pause` | d0a3355 |
| A scan page over two shards took its default shape from the first and its epoch from the last. Across a rollback of the read flip they disagreed. The rows were correct. | `wrong_status` | 839266d; no test forces this schedule |
| A node that started during an emulated cut, and was not yet listening when it healed, kept the cut. | `switch-minority-faults` stalled twice, for 8 minutes each, until the conditions were sent again by hand | c554cd2 |

Truncating a mapped file under reads stopped that node with an `InternalError`. All 3,000 later reads were correct, before and after its restart.

**`switch-faults` violated P5 at ce6a19d.** The first of 221 switches paused writes for 2,094 ms, and 46 writes took over 2 s. The decision was proposed 0.57 s after the seal;
the rest passed while the target opened. That run had 6 cores, too few for the rehearsal, and writes took up to 1.1 s before any fault. To look for a regression, its first
seven switches ran alternately on 5792bd0 and d0a3355. The worst pauses were 835 and 782 ms, against 832 and 841 ms. So overload is the likely cause, but it is not proven.

A run of 25 switches at d0a3355 violated P5 too, with 11,112 violations and a worst pause of 4.4 s. By mistake it shared its 12 cores with the last audit run, and its median write
took 12 s before any fault. Alone on those cores, the same seed's first 21 switches paused for at most 546 ms (839266d).
A `bench` run without faults at d0a3355 also violated P5, while the virtual CPUs waited 740 s for the host. Its generator was 7.5 s behind, and 39,900 writes in the switch took up to 9.0 s.

To separate cold code from lack of CPU time, the first four switches later ran without faults on 6 cores of a quieter host, twice. The first paused for 210 and 214 ms, and the fourth for 84 and 73 ms,
with a write p99 of 6 to 9 ms beforehand. So cold code explains about 130 ms, and not the 1.5 s. The whole scenario passed at 1158094, but on 12 cores; it was not repeated on 6.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| `switchFinishesWithoutRepairAfterPowerLoss` writes from a client without a session | As strict. The fault and the assertion are the same, and an evicted session must get `OUTCOME_UNKNOWN`. |
| A third of the simulated nodes rewrite instead of deleting companions, in half of the seeds | Stricter: both kinds of purge must give the same rows. |
| Two simulated faults cut clients off; the final check compares row counts | Stricter |
| `LsmCorruptionTest` maps no file | It left mapped reads untested. `CompanionFilesTest` now corrupts a mapped file. |
| `LsmModelTest` turns some single writes into batches; `SessionTableTest` adds refusals | Stricter |
| `LatencyGovernorTest`, `DutyCycleTest`, `HeldRequestsTest`, `PlacementTest` | They follow the new pacing and ordering. The changed cases inject no fault. |
| The fault scenarios and the checker's rules | Unchanged |

## Fourth audit: after resumable copies and the switch interval

After a844321, site copies became resumable, the log's erasure became durable and began to overwrite files, large writes were encoded off the event loop,
and a gate kept seals 2 s apart. P5 no longer limits its bound to one switch. A model that wrote none of this read the changes and extended the audit.

### New faults and checks

| Added | Why |
| --- | --- |
| The first copy runs at 16 Mbit/s per node. After 6.5 MB of each shard, a leader at each site is killed and the link is cut for 6 s. | A resumed copy repeats about 10 MB. The audit's shards had 6.5 MB, so each would have resumed from its first key. |
| 2,400 rows of 60 KB that do not change until they are read at site B | The clients keep rewriting the other rows, so the stream could hide a row that a resumed copy omitted. |
| `unresumed_copy` | It fails a run whose faults caused no resumption. It trusts the nodes' logs. |
| `short_switch_interval` | It compares the times in `migrate history`. They show a decision and not the opening, so it checks less than the gate does. |
| `--switch-interval-ms 0` | The gate cuts a run from about 150 switches to 39, and none is back to back. |

With `--switch-interval-ms 0`, **the 2 s bound is neither promised nor checked for a write that overlaps several switches.** It still applies to a write in one switch, and
every safety check is the same. With the default, no limit or check was loosened. Two became stricter: a switch command now includes its wait at the gate, so
more writes are checked for the pause, and the documents no longer excuse log files that a killed node leaves.

`plant.py` has 22 violations, and the audit reports all of them in the first history below. Its long pause now has a switch of its own, so that it applies to either setting.
The new checks were not tried against a broken build.

### Runs

These are all the full runs of 1158094, each about 7 minutes on 12 cores of their own. A fault scenario and the simulator used the other cores and the same disk.

| `switch_interval_ms` | Shards | Requests | Faults | Resumed transfers | Switches (aborted) | Writes checked for the pause | Slowest | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Default | 6 | 812,735 | 158 | 4 | 39 (4) | 99,007 | 1.19 s | 0 |
| Default | 8 | 673,744 | 167 | 8 | 39 (4) | 82,800 | 1.00 s | 0 |
| 0 | 6 | 781,901 | 164 | 6 | 149 (4) | 55,743 | 1.15 s | 0 |

No copy started again, and site B returned all 2,400 unchanged rows in each run. Of 216 to 243 files with a `v1` address, none was left after the purge.
Peak memory was 428 to 443 MiB of 512. A decision and the next seal were at least 2,118 ms apart by default, and 380 ms without the gate.

Without the gate, 353 more writes overlapped several switches, and the slowest took 1.21 s. So these runs do not show that the gate ended the third audit's long pauses:
the machine was also less loaded, and served about four times the requests of most of those runs.

### Findings

| Finding, by reading | Result |
| --- | --- |
| The switch interval began when the decision committed. After a late opening, such as after a link cut, the next seal could follow at once, and a write could meet both. | Since 2152e88 it begins when every shard has opened. |
| The log's reads wait in one queue with its removals, and a removal now includes overwriting 16 MiB in 64 fsyncs. A lagging follower waits that long for each erased file. | Not measured and not changed. It can cost only time. |

Doubts that reading did not confirm:

| Doubt | Why it does not apply |
| --- | --- |
| A resumed transfer's rows are newer than a verification's mark, or are rewritten twice | A leader resumes no copy from before it last streamed, a new leader logs its own mark, and a later rewrite starts the copy again. |
| A follower resumes past rows that it lacks | It refuses a cursor beyond its own, and then gets the leader's staged files. |
| An interrupted copy keeps purged addresses, or blocks a purge, for its 10 minutes | It is deleted once the replica's position advances or another copy starts. |
| A crash between a segment's rename and its overwrite keeps its records | Every spare file is deleted at start-up. |
| A record that was prepared off the event loop outlives its epoch, or ignores the row that it replaces | It needs the same mapper, and an absent row or a table without a migration or constraints. |
| Standby replicas now inspect 5,000 rows, so their digests differ from the leader's | Only the row count and the hash are compared. |

The audit sends no batch, imports no file and uses one table. Those changes were only read.

### Review of changed tests

| Change | Verdict |
| --- | --- |
| The simulator draws a switch interval of 0 for three seeds in four, and the default for the rest | As strict for safety: most seeds keep back-to-back switches. The extra draw changes every seed's schedule, but the regression tests are scripted. |
| The drills of `dovetail`, `dovetail-local`, `hundred-processes` and `postgres-match` wait 2.5 s, not 1 s | Needed, because the gate would delay each drill. The count and the limits are the same. Each switch has 1.5 s more to recover from the last, so earlier figures are not strictly comparable. |
| `switch-faults` and `switch-minority-faults` | The files are unchanged. The gate can now delay a seal beyond their interval of 200 ms, as it would for a user. |
| `ControlCluster` and `ControlScaleTest` use the default interval | The same assertions |
| `CutoverTest`'s test of the interval holds the opening for 3 s | Stricter: it adds the schedule of the finding above. |
| The simulator stalls protocols up to id 8; `add-node` fails if the node never listens | Stricter |
| `PendingRowsTest` uses writes of several rows and colliding keys; `SeveralTablesTest` adds plans and detach | Stricter |
| `ReadAheadReaderTest` was deleted with its class | As strict: `BlockReaderTest` covers text of several buffers and an invalid byte in a later block. |
| `RowFormatTest`, `NodeLogTest`, `LauncherTest`, `BenchIT`, `NodeFailureIT`, `RelayScheduleTest`, `CompanionPurgeScheduleTest` | New cases, new names or a changed API; no assertion was removed. |
| The checker's rules | Unchanged |

## Fifth audit: damaged disks, application edits and operator errors

After 91fcf68, nodes bound their files to each other and guarded bootstrap, and the translation rules, the version floor, commands and the Java client
changed. So did the log, transfers, the run format, relays, mirroring and the site that decides a cutover. A model that wrote none of this extended the audit
from the user documents.

### What is promised, besides P1 to P7

| Promise | Checked by |
| --- | --- |
| A mix of one node's backups, or a `tar` of a running node, loses nothing | Both scripts, on control nodes and on store nodes of both sites |
| A failed fsync on every replica, a restart and a later power loss lose nothing | `incidents.py`, at each site |
| A standby whose disks are all old, empty or reprovisioned resynchronizes; a reprovisioned primary serves no empty database | `incidents.py` |
| A copy of a cluster never affects its original | `incidents.py` |
| Translation rules 1 to 6; integers beyond 2^53; a keyed retry gets its first answer | The editors, in both scripts |
| A new attempt keeps clients' changes and removed columns, derives the rest again, and raises every version; a discard keeps the last readable value | Versions in both scripts; changed values in `incidents.py` |
| Rule 5 passes to later shapes | `incidents.py` |
| A cursor keeps its shape; a scan returns every row although pages are bounded | `run.py` |
| No step follows a reported failure; a killed contract does not commit; two rollbacks move one phase; `pause` holds a cutover; `verify` names what it skipped | `incidents.py` |
| A write reported as cancelled never applies; an abandoned one overwrites no later write of its client; `resume` applies once | `incidents.py` |
| A copy resumes; the purge reaches the retained log; `memory_mib` holds with the default retention | `run.py` |
| The `lossless` gate, failing expressions, import dialects, the address grammar, `close()`, slow callbacks, a fast clock, a restart without a control quorum | One run of each fault's reproduction, not under other faults |
| A lossy write that races with contract; CEL limits and time zones; definition ids; an import under concurrent writes; the upgrade from 0.1.0; `unknown outcome`; TLS bundles; hung disks; the space bound | **Not audited** |

### Design

Each editor is the only client of its rows. On the contended rows, a refusal such as rule 5's names no version, so the checker would have to search for the row that it met.
With one client, the model predicts every status and value. The price is that these edits race only with faults and the migration.

A real failed fsync needs root and a loop device. `fsync_fault.c` instead returns EIO and traces the log's writes. At the "reboot", the audit zeroes the
bytes that the failed fsync covered, unless their page was written again. It zeroes nothing in today's build, so it was also run on 91fcf68: there it zeroed
221 bytes per primary node, 62 rows were missing, and the standby never caught up. That history also has `wrong_edit`, `wrong_edit_status`, `wrong_version`,
`changed_value` and `changed_answer`. The other parts were not run on a broken build. `plant.py` plants 30 violations in a history of `run.py`, and 17 in one of `incidents.py`; all are reported.

### Runs

Other work kept the 32 cores at a load average of 20 to 110.

| Script | Commit | Requests | Faults | Switches (aborted) | Slowest write in a switch | Result |
| --- | --- | --- | --- | --- | --- | --- |
| `incidents.py` | 6ec22ca | 253,944 | 35, and 20 incidents | | | 35 `wrong_edit_status`, from the model's error below |
| `run.py`, twice | 5dc6d26 | 529,191 in the first | 97 | 0 | | **No cutover started in 120 s.** The first history has no violation; the second was not checked. |
| `run.py --allow-saturated` | 5dc6d26 | 869,174 | 154 | 36 (5) | 1.02 s | No violation |
| `run.py` | 2698c90 | 1,135,871 | 199 | 37 (2) | 1.22 s | No violation |
| `incidents.py` | 2698c90 | 216,565 | 32, and 19 incidents | | | No violation. A missing import stopped it before contract. |

The last runs used 8-core virtual machines. Another model started them, and this one read their output, not their histories. The four on 61901b49 follow the last change of the product.

| Script | Commit | Requests | Faults | Switches (aborted) | Slowest write in a switch | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `run.py` | 212eb240 | 702,695 | 144 | 32 (1) | 1.00 s | 0 |
| `run.py` | 212eb240 | 771,429 | 174 | 33 (0) | 1.04 s | 0 |
| `run.py` | 212eb240 | 880,921 | 194 | 37 (4) | 1.19 s | 0 |
| `run.py --decide-at source` | 61901b49 | 712,919 | 171 | 40 (3) | 1.45 s | 0 |
| `run.py` | 61901b49 | 712,705 | 184 | 35 (2) | 1.05 s | 0 |
| `run.py` | 61901b49 | 766,734 | 182 | 32 (1) | 1.24 s | 0 |
| `incidents.py` | 61901b49 | 341,365 | 38, and 20 incidents | | | 0 |

On 212eb240, `incidents.py` first stopped because its ports were ephemeral on those machines, and was reported to pass on others.
These runs precede 356f34db, which restores the stricter check of a 410. Two earlier histories pass that check too.

The reproductions of the release's faults gave right results on 6ec22ca, 5dc6d26 or 2698c90, with two adapted to reads that need `shape` and one to `resume`.
The one for the connection count no longer runs, because it reads a private field that is gone.

### Findings and wrong guesses

| Finding | Result |
| --- | --- |
| Under continuous faults, the `mirror` gate and repeated verification kept every cutover from starting. | The gate counted the audit's stale-epoch requests as failures of the target (2698c90). A cutover then took 10 s and 65 s under these faults. |
| A `v3` write of unparsed text sets the dropped `country` to null in `v2`. The model expected a refusal. | The product keeps rule 5, and the documents did not say how. The model now follows it. |
| The simulator never stalled protocols 13 and 14 alone. | It now does. |
| The test that a resumed copy refuses a gap was deleted with `CopySink`. | `ReceivedCopyTest` |
| The audit's first killed contract proved nothing: retries of old `v1` writes kept `shape-quiet` closed for 89 s more. | The editors stop meanwhile, and the check fails if a gate is closed. |
| After mirroring, every short `--timeout` expired before the cutover began. | Those commands pass `--allow-saturated`. |
| The fsync reproduction reported 0 of 100 rows. | Its reads lacked `shape`. With it, 100 of 100. |

### Review of changed tests

| Change | Verdict |
| --- | --- |
| The audit's series of switches pass `--allow-saturated` | Made by the model that wrote this audit. It keeps about as many switches as before (39), with the same faults and pause limit. **Only three switches of a run now pass the default gates.** A second reader checked it, and found that a refactoring had loosened the check of a 410; that is reverted. |
| The audit and the checker no longer exempt a discard | Stricter |
| The checker ends a pause at the write's timeout if it was resolved later | As strict. Before, such a write also ended there. |
| `CutoverTest` and `CutoverScheduleTest` run under both placements, and find the control leader after the seal | Stricter. The earlier lookup would have hit a learner. |
| `immediateSwitchBackAbortsAcrossACutLink` | Unchanged for `source`. **Weaker for the default:** the site reopens only after the link heals, which is the documented window. |
| `switchBackWaitsForTheVoters...` cuts the link at the seal | As strict for `source`. For the default it shows only the abort, since the scripted store gets epochs across the cut. |
| `firstWriteAtTheTarget...` waits for the decision to reach the source | A precondition; the assertions are the same. |
| Three contract tests hold messages from the commit, or poll once more | As strict. The shard still lacks contract. |
| `LsmCorruptionTest` accepts a refusal at open | As strict: no flipped bit is served. |
| `RaftInvariants` keeps a history per incarnation, and rewinds with a reverted standby | Needed for the new faults. Without them there is one history, as before. |
| A reverted standby's delayed messages within its site are dropped | Sound. 16 seeds failed on an entry from before the revert, delivered after every store node of the site had restarted. No connection or relay outlives that. |
| A tenth of the seeds have one permanent fault; a fifth of the rest have site losses instead of minority disk faults | More kinds of fault, and P5 is now checked. But only 72% of the seeds can draw the earlier mix. |
| The final check waits for a pending rewrite, and searches the log for purged text | Stricter. A rewrite that never ends fails it. |
| `BrokenLinkScheduleTest` waits for site B to form | As strict. A new cluster needs all its nodes once, as documented. |
| `GuardRemovalTest` runs seeds in parallel batches | As strict. The last batch can pass the limit of 2,000 by less than a batch. |
| `BoundedMemoryIT`, `ReplicationTest` and the control tests retain no extra log | Needed to force their snapshots and copies. `BoundedMemoryIT` no longer runs the default; the audit does, with a peak of 451 of 512 MiB. |
| `ShardCopiesTest` replaces `CopySinkTest`; the 512 KiB chunk assertion is gone | As strict with `ReceivedCopyTest`, except for that size. |
| `MirrorScheduleTest` allowed an overloaded rollback 5 s, not 3 s | Looser, so 61901b49 restores 3 s. Its brief overload is therefore 1 s, not 2 s: a longer one now lets a rollback pass the `mirror` gate. |
| `RaftInvariants` skips an obsolete replica | A narrow exemption, for a replica that awaits deletion. It trusts the product's own flag; the final comparison of rows does not. |
| `LsmBoundsTest` writes until `isFull()`, not 5,000 more rows | The same limit, but the engine no longer enforces it on a caller that ignores `isFull()`. `BoundedMemoryIT` and the audit check whole nodes. |
| The simulator's operator passes `allowSaturated` in two steps of three | As strict for safety, since more cutovers start under faults. Fewer steps test the gates. |
| The fault scenarios' files | Unchanged |

The checker's rewritten row model and the tests that inject no fault were not reviewed line by line.

# The load generator, and how pause and migration time are measured

## Problem

The generator must offer 310,000 requests/s from 400 separate clients, on the machine that also runs both sites, and
record every answer. It must not hide a stall, and it must time an event, the seal, that lasts about 70 ms. Options
without numbers below were rejected by reasoning and never built.

## Generating load

| Option | Result |
| --- | --- |
| A blocking thread per client | Rejected. A client that waits sends nothing during a cutover, so one request sees the pause instead of all. |
| A scheduler thread that hands requests to the clients' loops | Rejected: a queue and a wake-up per request. |
| A few loops, each owning its clients, a Poisson schedule and one timer | Chosen. A request is drawn, sent, answered, timed and encoded for the history on one thread. |
| Several requests per socket write | Rejected. A connection carries about 86 requests/s, so batches would need artificial bursts, which would also flatter the servers. |

The timer fires at most every 200 µs. That delay counts as latency, and the report also shows it apart as `send_delay`.

**Wrong guess: 40,000 requests/s per loop.** The first quarter-load run of `dovetail-local` got two loops. On a busy
machine (load average over 40 on 32 cores) both were runnable at about 77% CPU, which is at least 20 µs per request. The
visible symptom was elsewhere: contract waited for minutes for the old shape to go quiet. A request took its app version
from its intended send time, so a backlog keeps sending old-shape requests after the roll-out. The same steps with 400
clients at 1,500 requests/s reached contract. The backlog itself was inferred, since nothing reported it. Now the default
is one loop per 24,000 requests/s, the version follows the actual send time, and the run warns once a loop is 1 s behind.
A JFR profile at 15,500 requests/s put half of the loop's CPU time in the kernel, and no Java method above 10% of the rest.

In the same run the generator's resident memory reached 18 GB, because ZGC collects late when the heap limit is large.
The collector has changed since: see below.

## CPU per request

The goal was to halve the generator's user time. It fell by about a quarter. The test machine was shared, and the same
build cost 33 to 46 µs per request from run to run, so the table gives profile samples per 100 samples in system calls.
Each column is one profile at 103,000 requests/s from 400 clients; a second profile of nearly the final code summed to 119.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Router | 45 | 25 | Intrusive lists and an array of call ids, in place of two hash tables ([client-overload.md](client-overload.md)) |
| Transport and codecs | 37 | 26 | Generated codecs, rows that stay encoded, frame buffers per thread |
| Netty | 26 | 30 | None |
| History | 17 | 10 | A sequential buffer per thread, in place of a lock and a buffer in one of 256 partitions (13 by itself); digests from the wire form |
| Drawing and timing requests | 11 | 11 | None |
| Other threads | 5 | 3 | |
| Sum | 141 | 105 | |

What remains is flat, and probably cache misses on the state of 400 clients and their sockets: no method has more than 7.
Over whole processes, 13 s after the start, three alternating runs could not separate the variants. User time per system
time was 1.42, 0.96 and 1.25 with the old router under G1; 1.26, 1.26 and 1.21 with the new one; and 1.09 three times
with the parallel collector as well. A second series, 5 s after the start and with only the router exchanged, did: 1.46, 1.58 and 1.51
before, and 1.33, 1.35 and 1.30 after.

| Tried, single runs | Result |
| --- | --- |
| Sleeping between polls instead of waiting on the sockets | 2.6 to 2.4 cores. Every busy loop now does it ([transport-threading.md](transport-threading.md)). |
| Netty's pooled allocator without its recycler | No gain: 33 against 30. |
| Unix-domain sockets, in a microbenchmark with 1,200 connections | 8 µs of system time per round trip against 19 for TCP. Not used, because no deployment would have that gain. |
| Compiling without `PerMethodTrapLimit=0` | About 12% less user time, because that option also disables intrinsics. The limit is now 2: see below. |

### Smaller objects

At the full load, with the generator behind schedule, its CPU time was 50% kernel, about 22% Netty and the transport, 11% router, 6% history, 3% drawing requests and
2.5% codecs. No Java method had 2%. The heap limit of half the machine's memory had silently disabled compressed pointers.

Three generators then ran side by side against one cluster, so that they shared the noise. Each sent 72,000 requests/s from 93 clients, with a 1.2 GB young generation.
The three samples are from one run.

| Options | CPU per request | Time between collections | Pause |
| --- | --- | --- | --- |
| Before | 30.6, 29.9, 29.3 µs | 7.0 s | 8.5, 10.1, 12.4 ms |
| Compressed pointers and compact headers: chosen | 29.8, 28.4, 27.6 µs | 8.2 s | 5.7, 6.2, 5.7 ms |
| And the default trap limits | 29.9, 28.4, 27.9 µs | | |

Merging the router's per-shard objects was not built: the cache misses that it could save are under 4%. The kernel's acknowledgement inside `recv` costs another 6%.

A collection stops all 400 app servers at once, so the generator now runs one that is nearly due before it requests a switch. By arithmetic, one in three runs of 21 switches
had a collection inside a switch. The gain was not measured, and a switch that waits at its gates gets none.

### Deoptimization in the first switch

A deoptimization log of three switches shows that the trap limit of 2 does not protect the first. Branches that only a seal or a remote primary takes
(`Call.computeStamp`, `ClusterView.isSealRecent`, `ShardView.getLocator`, `RequestRecorder.recordLatency`) discard the compiled send and reply paths: 21 events
on the load threads, against none in the next two switches. A real application pays this too. Its share of the pause was not measured, and it is not fixed.

## The collector

A pause counts as latency, so pauses must cover well under 1% of the time.

| Collector | Pauses at 50,000 to 103,000 requests/s | Cost |
| --- | --- | --- |
| G1, 10 ms goal | About 8 ms | It sized the young generation at about 250 MB, which the full load fills three times a second |
| Shenandoah, 4 GB | Under 2 ms | 6 more samples per 100 in its threads; the check took 3.9 s against 2.2 |
| Parallel, 6 GB young, no survivor copies | 16 ms; the first 65 to 140 ms | The loops and the collector pay for first touches of the heap |
| The same, 5 GB young, touched at the start | 11 to 13 ms; the first 47 ms | Chosen. At 2.3 kB per request, the full load should cause one pause every 7 s |

ZGC was not tried again, because its heap is shared memory, which got no huge pages on this kernel.

## Fixed costs of a run

3.3 million rows on 11 cores, two alternating runs. The newer build also has the new storage engine.

| Stage | Before | After |
| --- | --- | --- |
| Load | 23.0, 23.7 s | 20.8, 21.8 s: the nodes limit it, as they do [import](bulk-commands.md) |
| Audit | 4.5, 4.7 s | 1.6, 1.8 s: the generator no longer decodes the rows |
| Check | 3.6, 4.4 s | 3.2, 2.7 s |

## The write pause

Which writes overlap a switch is known only afterwards. Keeping every write's times costs 1 MB per second; a histogram per
switch misses writes that began before it. Each loop instead keeps the slowest write of every 10 ms of intended send
time. A query can include a write that misses the switch by under 10 ms, and cannot omit one (`WritePausesTest`). The
checker computes the pause separately from the history. The two agreed in the first smoke run (304 ms) and the first
`rollback-faults` run (1,227 ms), both on the busy machine.

A switch starts at the last poll that found the source open, and ends when its command returns. Starting at the command
would count the wait at the gates, which also exempts those seconds from "the worst window without a switch". The checker
does use the whole command, so its figure can be higher. The control leader's status is too slow to show a seal, so
`EpochWatch` polls three shard leaders in turn, every 2 ms. The same poll triggers faults, by a signal sent from the
generator's own process. A fault counts as inside the switch only if a poll sent after it still found the seal. In the
first run, 13 of 13 did.

Fence probes use a new key each. On a shared key, unanswered probes would pile up in the checker's search, and a later
probe would mask a refused one that had been applied.

## Migration time

It is the sum of the `advance` and `await` steps: expand through the first cutover, then contract and purge. Drills are
other steps. Contract's quiet period passes while the stragglers are frozen, so it is not in the sum. A step with faults
includes its recovery, so the figure is meaningless in fault scenarios.

## Several generators

Generators need barriers (loaded, stopped, audited) and the index of the current step. Epochs alone give neither, and a
port on generator 1 would need its own authentication. Each generator writes its stage to one row of the table instead.
Followers see a stage about 100 ms late, so a merged report widens each switch by 250 ms on both sides.

## Faults that did not happen

A soak passed although an added node had exited at its start: the undo removed it, and removal accepts a dead node.
The undo now first requires that the node listens. Checking at the injection instead would have lengthened the fault by
a JVM's start. Two similar cases reached only the console or a debug log: a fault whose event never came, and a node that
did not confirm a link change. They are now in `fault_warnings`. They do not fail the run, because the 2 ms poll can miss a
decision just before its step ends, and a stalled node may apply a change after the 3 s timeout.

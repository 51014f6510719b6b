# One controller and one report per PostgreSQL shard

**Problem.** Release 0.3.0 ran 19 polling threads per shard, each with its own sessions. A first measurement found 0.25 cores and 12 connections per idle shard in dual-shape. With 64 shards the polling saturated 10 cores, and the cutover's gates never opened. Gates also read the fields of several threads, and two of those reads had raced.

**Options.**

| Option | Result |
| --- | --- |
| Longer intervals only | 16 shards fell from 4.0 to 1.65 server cores. 64 shards still failed. Every check becomes slower |
| Event triggers | Not tried. They need a superuser, and miss roles, slots and sessions |
| One thread that runs all steps in turn | Not tried. A repair may wait 2 s for a lock, and a slot's creation waits for every open writer. Either would stop the usage samples, whose gap restarts the quiet period |
| A probe from the catalogs' statistics alone | Constant cost, but a session may report them 10 s late. Used only for catalogs that rarely change |
| `hash_catalog()` as the probe | 8 ms per call |
| **A scheduler, a probe of row versions, and shared sessions** | Chosen. The probe takes about 2 ms |

A step runs when its inputs change, on a virtual thread of its own, so it is as independent of the others as before. A waiting command accepts only an inspection that began after its request. The refresh before a seal also waits for a new heartbeat in each direction. Both rules are stricter than the fixed ages of 0.3.0.

**Measurements.** Idle shards of 2,000 rows in read-flip, on a virtual machine with 32 cores that other work loaded. Each row is one run. CPU is in cores per shard, and includes the leader's whole process and both servers.

| Version | Shards | Leader | Source | Target | Total | Connections |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 8 | 0.198 | 0.299 | 0.188 | 0.686 | 12 + 7 |
| The controller | 8 | 0.054 | 0.032 | 0.016 | 0.102 | 4 + 3 |
| The same, after 90 s, on a quiet machine | 8 | 0.054 | 0.042 | 0.021 | 0.116 | 4 + 3 |
| The same, on 10 shared cores | 64 | 0.018 | 0.036 | 0.018 | 0.072 | 4 + 3 |
| With shared wake-ups, spaced inspections and the new usage sampler, on 32 cores | 64 | 0.034 | 0.048 | 0.023 | 0.105 | 4 + 3 |

In the last run, 64 shards on 4 + 4 servers passed the gates and switched sites five times without an abort. Every shard was open 720 to 851 ms after the seal. In the run on 10 shared cores the gates opened too, but all four attempts aborted at the drain timeout, with 3 to 45 shards drained. Those cores were saturated. The two runs differ in both code and cores, so neither change is measured by itself, and shared wake-ups showed no gain.

**The target of 0.02 cores is missed.** What remains is about 55 small statements per second, and the wake-ups around them. The same statements cost more on a quiet machine, which points to cold caches and idle states. The most frequent are the usage samples (over 12), the installers' polls (12), the heartbeats (8), the queue's poll (5) and the standby's guard (5). Slower polls would weaken what each observes. The next design to try is one wait in each server that watches all of them, as `await_commit` does for the heartbeat.

**Wrong guesses.**

- One heartbeat per second seemed enough, since commit markers also reveal a missed commit. `MoveFailoverIT` failed: a standby that loses a commit sees a gap only if a heartbeat is among the lost transactions, and the driver's own commits have no marker. The primary now waits in the server, and sends a heartbeat within 40 ms of each commit.
- A pool that hands out any idle session never shrank, once steps started together. Steps now take turns with one permit for up to 100 ms.
- A shared session can be older than an `ALTER DATABASE ... SET`. `pin_settings()` then missed `array_nulls = off`, which would change values in the stream. It now runs in a new session.
- Each epoch changed three inputs in turn, and so caused up to four inspections. A step now rests for twice its last duration.

**Dead sockets.** A host that hung and rebooted held a rollback for 301 s, because the system's keepalive is 2 hours and bulk statements may take 5 minutes. A short timeout for every statement would end legitimate scans. So each socket has a keepalive of 2 s, and an installer that loses its connection cancels the other steps that wait for that server. The second rule also covers a frozen server, whose kernel still answers. The same fault now holds the rollback for 8 s.

**Statistics in the fingerprint.** A backend's crash resets the counts of dropped origins and conflicts, but keeps the server's start time. Each table's fingerprint now includes the statistics' reset times. No lost row was reproduced.

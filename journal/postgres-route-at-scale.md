# The route with many shards, and under faults

**Problem.** With 64 shards on one PgBouncer, seals aborted because its router acknowledged too late. The router had a console connection and a thread for each pool's `PAUSE`, and two sessions at each database.
With 32 applications' PgBouncers, every database would have had 64 sessions of routers.

All figures are from 8 reserved cores of a busy virtual machine of 32, with PgBouncer 1.18 unless noted.

## Changes

| Change | Reason |
| --- | --- |
| One console carries every `PAUSE` | PgBouncer's source shows that `PAUSE` does not block its console. It answers once, when all paused pools are idle, and that answer wakes the router |
| One pipelined session per database | The second session only kept a poll from delaying an event by a round trip. A reader thread on pgJDBC's stream does the same |
| One round trip per poll, with prepared statements | It took three to seven |
| The first event of a handover switches every linked pool | The decision is global, and the PgBouncers beside the target hold the requests |
| The pool file is parsed only if it has changed, and the old file is freed on another thread | Freeing a file waits for its writeback. A replacement took 0.54 ms in the median and 16 ms at worst, and now takes 0.28 and 0.71 ms |
| A seal polls every 1 to 8 ms, by the shards of its server | 64 shards on one machine woke 128 backends each millisecond. The gain was not timed |

The first four were timed together, on 128 stub databases of one server, with two tiers and no link. Times are in ms, for six cutovers.

| 64 shards | Before | After |
| --- | --- | --- |
| From the seal until the last acknowledgement | 46-91 | 31-83 |
| From the decision until every pool has answered a query | 86-149 | 73-97 |
| Sessions of two routers | 512 | 256 |
| Idle CPU time of one router, per second, 12 s after its start | 166 | 84 |
| The same for the backends of both routers | 161 | 134 |

So the old router was not the main cause of those aborts: the overloaded machine was. Both of the first two rows include 64 backends that compete for the 8 cores.

**Rejected, by reasoning.**

| Option | Why not |
| --- | --- |
| `PAUSE` on the console that runs `SHOW` | PgBouncer sends a long result in parts, and the late answer to `PAUSE` could land between them |
| Pause every pool at the first shard's seal | A shard that the leader cannot reach would stay paused, although its database is open |
| `PAUSE` without a database | It also stops the link pools and other clusters' pools |

**Found on the way.**

- With `--via` for both sites, the first cutover made the router replace its connections to the former primary, because it had never read that site's defaults. The rollback then waited for them.
- PgBouncer's console refuses a quoted name of over 61 characters, so such a pool never paused. The router now refuses the name.
- With client TLS and no `client_tls_ca_file`, `RELOAD` parses the system's certificates. It took 32-39 ms on 1.18 and 16 ms on 1.26.2, against 2-3 and 1 ms with a small file.
- On 16 machines, the link pools lost nearly all their connections. The first guesses were the pause itself, TLS and DNS, and none could be reproduced. Each failed request came from a new client connection, and the servers had logged lost clients before any cutover.
  So the load generator had too few sessions, and its requests reached their timeout. Each then closed its connection in mid-query, which ends the link connection too.

## DateStyle

`--client-setting datestyle=ISO` saved pgJDBC an extra round trip on PgBouncer before 1.22, but gave other clients a foreign order of day and month. The front pool cannot have one value for its servers and another for its clients' defaults, since one login supplies both.

PgBouncer replaces a client's value when the server reports a change. So a client can correct its own `ISO` to `ISO, MDY` once, with a `SET LOCAL` that it then commits. That also saves the `SET` on a direct route.
The router now refuses a `datestyle` without a field order. The benchmark's clients run those two statements, as the manual advises.

## Backends are the largest part of the pause

Timestamps inside the seal showed 50 to 70 ms for ending 73 backends, either in PgBouncer's `PAUSE` or in `terminate_sessions`. After the pause, first writes in new backends took 40 to 75 ms, because all started at once.

| `postgres-cutovers`, 7 cutovers | To the remote site | Back |
| --- | --- | --- |
| `pool_size: 12`, up to 72 backends | 448-554 | 437-468 |
| `pool_size: 5`, up to 30 backends | 279-334 | 299-319 |
| The same, at a load average of over 200 on the other cores | 259-420 | 370-384 |
| With PgBouncer 1.26.2, two runs | 219-471 | 283-392 |
| Only transactions, at a quarter of the load | 316-496 | 344-456 |
| The same with 1.26.2 | 342-862 | 360-411 |

The control windows took up to 121 to 206 ms. With only transactions at the full load, the 8 cores were saturated even without a cutover, so that run says nothing about the pause.
In five of those six runs with small pools, the first cutover was the slowest, by 35 to 400 ms. Its steps were similar in the runs at the full load, and the time after the opening was longer. The cause was not found.

**The way back still misses 250 ms.** Its floor is 150 ms: 90 for the transactions in flight, and four crossings of the link. Two further changes were not built.

| Option | Expected gain | Why not yet |
| --- | --- | --- |
| Move the control voters to the target before the seal | 30 ms | A link cut would then leave the source sealed, and each rollback would wait for a new leader's inspections |
| Send the marker before the signalled idle sessions have exited | 10 ms, and more on few cores | It weakens the simplest argument for the fence: no session exists when the marker is written |

## Faults

`PostgresRouteFaultsIT` stops a cutover at one of five steps, with triggers that wait for an advisory lock. It then kills, freezes, cuts off or restarts one of five components.
All 200 combinations with both directions take too long for CI, so CI runs a Latin square of 25, in which every pair of a component, a fault and a step occurs.

A run of 190 combinations, all but those of a cut-off leader, lost no commit and gave no stale read. Nor did a run of the other ten. The test found one slow recovery. A leader that was cut off from the target after the source had sealed paused writes for 4.0 s, because only a primary's missing epoch started its probes.
The target's now does too, and the first probe's timeout is 400 ms instead of 1 s. Six of eight such cases then took 2.0 to 2.5 s, of which the test's own injection takes about 0.3 s. Two took 4.2 and 6.4 s, at a load average of 70.

| One fault | Longest write, ms | Measured by |
| --- | --- | --- |
| The leader is frozen or killed in a seal, which aborts | 415-830 | `postgres-cutovers`, four cutovers |
| One of two routers is frozen or killed | 69-604 | The test, without a link, 40 cutovers |
| The only router is frozen for 2 s | 506 and 2,120 | `postgres-cutovers` |
| A PgBouncer with link pools restarts | 631 while the primary is near, and 2,846 while it is remote | `postgres-cutovers` |

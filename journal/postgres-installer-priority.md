# The driver turned a short delay into a long write pause

**Found by** an independent tester, who stalled one process at a time in cutovers of 8 to 64 shards.

**Symptom.** After the control leader stalled for 600 ms inside a seal, its successor logged in 277 to 1,091 times before the last pool resumed.
A server that stalled for 400 ms got one or two further sessions per shard, each time. [Leaders also lost their term without a fault](postgres-leader-loses-term.md), which started the first case.

## Causes and changes

| Cause | Change |
| --- | --- |
| A term started all steps of every shard at once, also inside a seal. Within a term, polls ran during the seal, and resumed a fixed 500 ms after the decision | `InstallerPriority`: only the installers run from a seal or a term's start until every primary has the epoch. After a seal, the clients then get as long again as it took, between 0.5 and 3 s. The workers learn this with their assignment |
| The voters moved a fixed time after the decision: at once with a host per shard | They wait for the same state |
| An installer retried after 250 ms, so one session that was slow to end could abort all shards | Inside that state it retries after 20, 40, 60 ms and so on |
| The decision could wait behind an installer's poll of several round trips | The poll after a step of a cutover comes after 700 ms instead of 250 |
| A poll that had waited for 300 ms opened a session | It takes an idle one then, and opens one only after 1.2 s |
| Nothing bounded the logins across shards | `LoginLimiter`: 16 in progress per server and process. A failed one keeps its permit for 50 ms, and a hung one loses it after 2 s. The installers need none |
| A probe logged in to every database, and a voter's to all of both sites | It stops at each server's first database that answers |
| The leader acted on a probe that had timed out, although the database had meanwhile answered its installer | It drops such databases, before it asks the voters and before it hands over |
| After 500 ms without a leader, six nodes each logged in to every database | They wait for 3 s after a seal or its decision |

Two things still run in a pause. Heartbeats do, because a promotion's preview relies on them.
The auditor runs if an audit is pending or the drain is late, since the drain waits for it.

## Measurements

All runs have 32 shards on 16 reserved cores of a busy machine, with a shared disk. "Before" is 3b725d99, and "after" is 6f17dc15. Each cell is one run, so differences of under a fifth mean nothing.

With one PgBouncer and no link, the leader was stopped once in each cutover:

| Stop | Pause before, ms | After, ms | New terms before | After |
| --- | --- | --- | --- | --- |
| None | 676 | 675 | 3 | 1 |
| 3 s, from 30 ms after the seal | 2,228 | 1,677 | 2 | 2 |
| 600 ms, from the same time | 2,203 | 1,491; 1,488; 1,513 | 6 | 2 |
| 3 s, from 200 ms after the seal | 1,553 | 1,634 | 2 | 2 |
| 3 s, after the handover | 1,084 | 849 | 2 | 2 |

After the 600 ms stop, the servers saw 96 logins of the driver's role until the last pool resumed. The installers need 64. Three stalls of 400 ms at both servers of 8 shards caused no login, where the tester had 9 to 15 each.

The next table has the load, pools, two tiers and 30 ms link of `postgres-64-shards`, with five cutovers per run. The stalls stop each process for 15% of the time, in bursts of 100 to 300 ms.
The middle column has the first table's changes, without the other entry's.

| | Before | In between | After |
| --- | --- | --- | --- |
| No stalls: median and worst pause, ms | 508; 625 | 545; 573 | 593; 649 |
| CPU time of the driver's backends and the control nodes, ms per shard in the seal's first 700 ms | About 96 | 83 | 88 |
| Stalls: worst pause, ms | 2,155 | 1,877 | 2,180, and 2,889 after the pools had resumed |
| Stalls: terms that no move of the voters explains | 1 | 2 | 0 |
| Stalls: aborted seals | 0 | 2 | 1 |

Four further runs without stalls alternated the old version and the final one:

| | Before | After |
| --- | --- | --- |
| Median pause, ms | 628; 590 | 595; 608 |
| Worst pause, ms | 681; 710 | 681; 660 |
| That CPU time, ms per shard | 98; 92 | 88; 85 |
| The step to read-flip, s | 11.3; 11.4 | 11.8; 12.3 |

No request failed in any run. **So the changes shorten the pause with a failed leader, and leave the others as they were.** They were not timed one by one.

## What stands in the way

- **Without a fault,** the driver's polls were only about 6 of 200 ms of CPU time per shard. The seal takes 23, the drain 12 and the opening 7, the heartbeats 9, and the leader's JVM 23, of which its compilers take 6.
  The applications' backends and the streams' restart take about 45 each.
- **Under stalls,** every shard had opened within 1,030 ms in all 18 seals. The rest is the clients' queue. The write of 2,180 ms was sent 470 ms before its seal.
  The one of 2,889 ms was sent 4 s after a seal, to a busy shard at the remote site, where a request passes two PgBouncers and a server that each stall.
- **A new term** still costs 15 logins per shard, and about 7 cores for 5 s on 32 shards. That write fell into this time. Without stalls, the median request took up to 53 ms then, instead of 32.
  Holding the inspections while a router reports a queue was not tried: a lasting overload would then keep every gate closed.
- An inspection that is running at the seal finishes, which took about 2 ms per shard. Ending it would close its session, and so cost a login.

## Wrong guesses

- The polls were expected to be a large part of the pause's CPU time. The earlier profile had counted them together with the seal.
- In 6f17dc15, heartbeats did not follow the source's commits during a seal. That saved nothing that the profile could show, and delayed the drain's audit, so it was undone.
- The limit was 4 logins at first. A copy needs 17 per shard at the remote site, at over 0.2 s each, so the step to read-flip took 10.7 to 15.3 s in four runs, instead of 9.9 and 10.7.

**Costs.** Refinement and the checks resume up to 3 s after a slow cutover. A database that is down delays a new term's other work by 2 s. A poll that waits for a lock delays the shard's other polls by 1.2 s, once.

The bound of 1.5 s on a new term's first poll now holds only if the installation is quick. An independent reviewer counted 3.4 s for a stalled one, which restarts the quiet period of `shape-quiet`. That delays contract, and never opens its gate.

**Tests.** `InstallerPriorityTest`, `StartDelaysTest`, `ShardControllerIT.termThatInheritsASealLogsInOnlyItsInstallers`, `LoginLimiterTest`, `SessionPoolTest`, and two cases of `AccessMonitorTest`.
`EpochInstallerTest` has the installer's retry delay, and `PostgresProbeIT` the probe's single login. No test covers the later poll after a step of a cutover.

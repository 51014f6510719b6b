# The pause bound on 1,000 simulated machines

[Both completed runs on 1,000 machines](scale.md) broke the 2 s bound, and [their causes](large-cluster.md) had been simulated with 20 app servers and at most 600 nodes.
An independent review repeated them at the full size: 594 store nodes, 6 control nodes, 400 app servers, 198 shards and a 30 ms link.

The product was at 0294942b, and the tests are those of 52d764a4. Each case ran once, with seed 1. They ran through the JUnit launcher, in three JVMs with heaps of 4.5 to 5 GiB, and took 17 CPU minutes. The Maven equivalent:

```sh
mvn test -Dquick -pl testing/simulator -am -Dsurefire.failIfNoSpecifiedTests=false -Dtest.jvm.options=-Xmx5g \
  -Dtest='LargeClusterScheduleTest,ControlScaleTest#cutoversAndRepairsAtTheRequestedSizes' \
  -Dtwoshape.shards=198 -Dtwoshape.clients=400 -Dtwoshape.scale=996:4096
```

## Results

Every write was acknowledged, none took over 645 ms, and the checker accepted each history. Each case has a cutover, except the last.

| Condition | Writes | Slowest, ms |
| --- | --- | --- |
| The second run's faults together: a target leader and two app servers lack a fifth of their links; the control leader freezes for 3 s at the seal; four leaders lose power and restart before the rollback | 61,045 | 645 |
| Two shard leaders, the control leader and an app server lose a fifth of their links at the seal | 33,918 | 509 |
| Such links are missing throughout | 43,618 | 547 |
| A fifth of the app servers lose the source's; the target's leader at the seal | 32,928 each | 69; 368 |
| They lose the target's busiest leader before the cutover | 63,259 | 70 |
| A source; a target leader loses power, and restarts at the seal | 45,202; 45,201 | 256; 70 |
| Two leaders stall for a third of the time, 33; 200 ms at a time | 42,193; 42,429 | 91; 230 |
| Each handshake takes an app server 20 ms | 41,894 | 80 |
| A node cannot reach the first founder | 42,389 | 70 |
| A leader loses power beside a follower with slow handshakes | 244,002 | 308 |

**The last case failed its final assertion,** because the other follower won the election. The test was wrong. A client connects to a shard's followers up to 45 s after its first request to that shard, and 33 of the 400 had not yet.
Their handshakes stalled the preferred follower for 99 ms, so the next rank rightly campaigned. Every client now uses the shard before the wait. With unchanged assertions, the case then passed at this size, with a slowest write of 239 ms.

`ControlScaleTest`, with 996 store nodes, 4,096 shards and no fault in the cutover, paused writes for 65 ms. An epoch change took 1,992 control messages, and the cutover 12,948.

## What this does not show

- **The bound is still unproven on 1,000 real machines.** Simulated tasks take no CPU time, and there is no TCP. Saturated cores and cold JVMs, which the real runs had, appear only as scripted stalls.
- The load was about 4,000 writes a second on at most 19,800 rows, against 310,000 requests a second on 50 million.
- No case has the lag drill or more than two cutovers. `-Dtwoshape.seed` draws other links, but no other seed was run.

## Real processes

`bench` ran 120 store and 6 control nodes at ac0f76ae, on 28 cores of one machine: 40 shards, 120,000 rows, 80 clients, 3,000 requests a second and a 30 ms link.
Across 6 of its 13 cutovers, the transport's link emulation took a fifth of their links from three store nodes, and all clients from one. The control leader froze for 3 s at two seals, and four shard leaders were killed at once. The lag drill and frozen stragglers followed.

One run had no violation in 504,202 operations, and no failed request. The worst write pause was 401 ms, and the slowest write took 655 ms. Only one of the six process faults fell inside a cutover.
Before the migration, the run took 13 cores. A shard's load was a twentieth of that on 1,000 machines, and no larger cluster was tried.

# Finding a new leader from the client

## Problem

A frozen leader closes no socket. An election takes about 350 ms, and the client should add little to that. But a
leader may hold a request for a second during a cutover, and an overloaded one is slow too, so a short timeout on
each request would multiply the load exactly when the cluster can least take it.

## Options

| Option | Delay after the election | Extra traffic |
| --- | --- | --- |
| Retry each request after a timeout above the hold | up to 850 ms | none |
| Send each request to the other replicas after 200 ms | small | up to three times the load whenever latency exceeds 200 ms, large batches included |
| Suspect a node that answers nothing for 200 ms; probe once per shard per 25 ms tick | one tick and two local round trips | one small read per waiting shard and tick, and none while the node answers anything |

Only the third was built; the first two rows are estimates.

## Decision

The third. Requests wait while the leader is unknown, and a probe is a read at epoch 0, which replicas answer
without holding it. In simulated time, 100 waiting writes complete within 35 ms of the election with two attempts
each and fewer than 25 probes in all, for a frozen, a crashed and a deposed leader (`FailoverTest`). The probe
interval grows to an eighth of the outage, up to 250 ms. The same tick enforces deadlines and backoffs, so a
request needs no timer.

During a seal, the client sends to a suspected standby leader without probing first. The suspicion may be hours
old, since the standby gets no requests, and the probe would add an inter-site round trip to the pause.

## A silent leader is not a failed one

The run on 1,000 machines paused for 7.1 s without a fault, and its generators were 3 to 5 s behind schedule just then.
A leader that holds requests during a seal answers nothing, so after 200 ms every client suspected every leader and
opened TLS connections to the followers. That cause was read from the code and not reproduced at that size. Now the client
pings the leader after 100 ms, and suspects it only if the ping is ignored too. A seal of 1.5 s contacts no follower
(`EpochRoutingTest`). Silence is counted in ticks, so a pause of the client itself suspects nobody.

## On real processes

YCSB workload A with 16 threads on a local cluster with 16 shards, one run: the slowest operation took 296 ms and
290 ms for two `SIGSTOP`s of a store node, and 182 ms for one `kill -9`. None of the 200,311 operations failed.

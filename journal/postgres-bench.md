# The benchmark on PostgreSQL

## Problem

Release 0.3.0 was timed on PostgreSQL only with scripts: a Python rig, two Java load programs, and a link in C. None recorded a history, so
no run could show that a fast result was also right. Their figures had other definitions than the row store's report. `twoshape bench` could not help, because
its clients, its checker and its faults assumed store nodes and replies that name an epoch.

All figures below are single runs on a shared 32-core virtual machine whose load average was between 8 and 70. Trust the ratios. Options without numbers were
rejected by reasoning and never built.

## Baseline

Commit 42d95371 is the first that runs `postgres-local` to a report. It already contains the row stamp and the shard controller, so it is not release 0.3.0.
These runs were scaled down, on that commit's benchmark or on one a few commits later:

| Run | Worst write pause | Migration time | Verdict |
| --- | --- | --- | --- |
| `postgres-local` at a tenth of the rate and 200,000 rows, pools of 200, before the row stamp and the controller | 4,907 ms over 21 cutovers; control windows' median 136 ms | 62 s | Only P5 violated, by pauses over 2 s; no failed request |
| One shard at 4,844 requests/s, 200,000 rows, 25 clients | 9,281 ms in the first cutover | 40 s without contract | The same |
| `postgres-64-shards` at a tenth of the rate and 50,000 rows, one cutover | 9,860 ms | 74 s without contract | The same |

The scripts had measured 11 to 12 s for one such shard, over a link that delays packets.

**Contract waits for the table's lock.** With the primary at the remote site, a transaction holds that lock for 60 ms, and the driver gives up after 50 ms. At one shard's 190 transactions per second,
the `table-lock` gate held contract for 46 s. Several shards at that rate were not measured.

**A run needs a quiet machine.** At a load average near 100, one shard's PgBouncer got 0.3 to 0.4 cores of the 0.6 that it needs. The backends were idle, the baseline's median was over 10 s,
and `migrate start` was refused for the table's lock. Both such runs still ended with an audit and a report.

## One runner for both databases

`BenchDatabase` hides what differs: the clients, the audited shapes, the processes that are not nodes, and the link. The steps, the arrival schedule, the key and write mix, the
measurements, the history and the report are the row store's. A second runner was rejected, since two definitions of a pause would drift apart.

## Versions

The checker orders the writes of a row by version.

| Option | Result |
| --- | --- |
| `version = version + 1` | It starts again after a delete, so hot keys would repeat versions. |
| `xmin`, or the commit's LSN | The view has no system columns, conversion changes them, and the sites differ. |
| A sequence | Chosen. It also tests that a cutover carries sequences over. An update draws its value again after waiting for a row lock. An insert draws it before it meets the row, so a delete that commits in between would have the higher version. Inserts and deletes therefore take an advisory lock on the key first. |

## Epochs and sites

A SQL reply names no epoch. Reading the driver's control row in each write would need a grant, and would tie the benchmark to the schema that it is meant to judge. An epoch that the
client guesses from the operator's last step does not rise with the versions. So the epoch is optional, and `SiteChecker` compares times with the steps. The site is the server's `cluster_name`, since
a port or an address changes behind a proxy.

## Retries

A table of request ids would make retries exact, but would double the cost of every write. Clients instead repeat the statement, as applications do, and the history has each attempt that may have committed
as an unanswered write.

**Wrong guess: every connection error after the send is ambiguous.** A smoke run then had 213 unanswered writes among 3,188, mostly after PgBouncer's "server login has been failing". PgBouncer sends such a statement to no server, so these are
now plain failures. A run with a killed primary at 4,844 requests/s had 22 among 101,226.

## Refinement and the join

Refinement changes a row without a write. A model with two states per version would have doubled the search. The client instead records an unrefined row as the translator will split it, which is all that a client can rely on.
That would hide a refinement that never runs, so an audit after the migration has finished records rows as they are. A compare-and-set never saves an unrefined row back, because that races with the refinement.
One gap remains: an old-shape edit inside one field (rule 6) is predicted as a fresh split. It needs two random addresses that differ in one field, and a result that differs from the fresh split.

PostgreSQL joins fields with the plan's `sql_join`, which writes `München, 80331` where the translator writes `80331 München`. Leaving such addresses out of the workload was rejected. The checker has that SQL's rule.

## Transactions avoid hot keys

A transaction holds its row's lock for two round trips, or 60 ms. At 3,750 writes/s the hottest key gets about 93 writes/s. A fifth of them, 19 per second, would need the lock for 1.1 s per second. So transactions draw new or uniform keys.
For the same reason, expect the hottest row to limit `postgres-dovetail`: it gets about 1,100 commits/s, and a commit that takes 1.6 ms allows 625.

## The link

| Option | Result |
| --- | --- |
| Network namespaces with TUN devices, as the scripts used | It delays packets, so it has slow start and real keepalives. It needs root and a C program, and CI has neither for certain. |
| One proxy before every server | The cluster has one URL per database, so the proxy cannot tell the caller's site. Local traffic would also pay for it. |
| Another `cluster.json` per site | A change of leader would change the subscriptions' addresses. |
| A name that each site resolves to its own address | Chosen. Control nodes of site B get a hosts file, and servers get `PGHOSTADDR`, which also separates replication for the bandwidth cap. Local traffic has no proxy. |

Over a 30 ms link, the median remote read took 32 to 33 ms, and the slowest transaction of a quiet second about 100 ms.

## Client threads

One shard at 4,844 requests/s, at site A. PgBouncer took 0.6 cores and the server 2.0 to 2.5 in each run.

| Requests run on | Generator's cores | Read p99 |
| --- | --- | --- |
| Virtual threads, default scheduler | 2.3 and 2.4, of which 1.8 in the carriers | 3.1 and 4.4 ms |
| Virtual threads, 2 carriers and a system poller | 1.2 | 86 ms, in a noisy run |
| Virtual threads, 1 carrier | 1.1 | 10.7 ms |
| A pool of platform threads (chosen) | 1.1, of which 0.3 in the load's loop | 2.1 ms |

An asynchronous client of the wire protocol would save the two hand-offs, but applications use JDBC, and its behaviour after an error is part of what is tested.

**Wrong guess: 200 connections suffice for a shard.** They allow 5,500 requests/s over the link, so the backlog of a 9 s pause never drained, and the next cutover's pause read 30 s.
The scenarios have pools of 300 and 800 client connections per shard.

**Wrong guess: 5 s after a cutover is quiet.** The first three control windows read 3,752, 3,506 and 1,140 ms, because the pools were still filling; the others read 130 to 154. The scenarios wait 30 s.

## The handwritten reference

`handwritten: true` replaces the cluster's commands by SQL: a two-way trigger in pgroll's manner, a backfill on 8 connections, a subscription, and `PAUSE` and `RESUME`. It runs under the same clients, route and link.
At a fifth of one shard's rate and 200,000 rows, it took 8.5 s with contract. Its pause was 2.2 and 4.5 s in two runs, through the same cold pools.
Its trigger splits at commas, which no plan describes, so its history leaves the address columns out. Versions, sites and all other columns are checked. The idle control nodes keep running.

## A patch after cleanup

`PostgresSmokeIT` failed once with "invalid row accepted": a patch of `unit` was stored beside unparsed text, 0.8 s after `migrate cleanup`. Cleanup had dropped the split's constraint, as it must for the schema to equal an offline change,
and the simulated application relied on it. Only half a second of load follows cleanup, so most runs passed. The benchmark now adds the constraint that the manual recommends, just before cleanup.
Adding it earlier, or a condition to the patch, would hide a failure of the driver's own check. Whether cleanup should keep the constraint under an ordinary name is open: it protects a value, but an offline change has none.

## The first run at full size

`postgres-local` at 2893a8c2, 10 million rows, PgBouncer 1.18, ran to a failing report. The machine was quiet for its first three minutes.

| Figure | Result |
| --- | --- |
| Baseline write p50 and p99 | 1.4 and 3.2 ms, with 6.2 cores in the servers, 2.2 in PgBouncer and 3.3 in the generator |
| Conversion | About 10,000 rows/s per shard |
| After expand | Every pool filled, and each PgBouncer stayed near 4,600 transactions/s of the 4,840 offered. The backlog grew until requests timed out after 60 s: 667,860 failed |
| Dual-shape | Never reached. Transactions then took 140 ms, so `table-lock` stayed closed until the run was cancelled after 555 s |
| P1 and P2 | Passed, over 11.3 million operations and 10.6 million audited rows |

One shard alone did not collapse. The likely cause is that one PgBouncer thread has no headroom at this rate; that was not proven.
PgBouncer 1.18 also sends `SET DateStyle='ISO'` before each of pgJDBC's transactions, because the server reports `ISO, MDY`.

# The PostgreSQL cutover over a 30 ms link

**Problem.** At 4,840 requests/s, a cutover of one shard to the remote site paused writes for 9 to 12 s. PgBouncer opens one connection per pool at a time. A login across the link takes 130 ms, and that load keeps about 150 connections busy.
The pause fitted `0.45 s + rate x round trip x login time / 2`: 963-1,061 ms at 300 requests/s, and 2,537-2,951 ms at 1,000. `PauseEstimate` uses that formula for the gate.

## Designs that were measured first

Prototypes on a busy machine, with PgBouncer 1.26.2 unless noted. The figures are the longest write of each cutover at 4,840 requests/s, in ms.

| Design | Autocommit | Transactions of three round trips | Result |
| --- | --- | --- | --- |
| One PgBouncer | 11,320-12,156 | | |
| Sessions kept at the closed database, which is fenced by schema `USAGE` | 170-506 | 291-587 | Rejected, see below |
| 16 PgBouncers at the applications' site | 496-1,179 | 1,354-2,280 | Too slow |
| Our own wire-protocol gateway, which sends requests before the decision | 133-187 at a light load | | About 20 ms better than the `USAGE` fence, which it needs. It also needs authentication, TLS and cancellation |
| A JDBC wrapper | Not built | | Java only, and it needs the same fence |
| **A second PgBouncer beside the database** | 170-243; 233-330 on 1.18 | 384-1,211; 1,160-2,874 on 1.18 | Chosen |

The `USAGE` fence was as quick, but it was no fence. Contract's script reopened the standby to the owner, and 49 of 500 reads were stale. Apply stopped if an index or a check called a function that names user objects.
A closed site still accepted large objects, `NOTIFY`, advisory locks and `nextval` by OID, and an owner could create tables there. Long transactions got `relation does not exist`. Each hole had a remedy, but there was no reason to think that the list was complete.
With two tiers the fence is unchanged: a closed database has no application session.

The prototype's two added hops cost 0.3-0.5 ms a request, and 27% of the peak reads. Four processes beside the database did not help its transactions (548-910 ms).

## Where the product differs from the prototype

**Only a remote site has a link pool.** A login to a near database is as quick as one to a near PgBouncer, so a second tier gains nothing there. Before the first cutover, requests therefore pass no added hop. `--via` for both sites works, and is tested.

**The standby's pool is not paused; its sessions are unusable.** PgBouncer accepts a client only after one login to its server. The ways to get that login at a closed site were:

| Login through | Result |
| --- | --- |
| The database while it is open | Works, but a new standby has never been open |
| Database `postgres` | Clients keep its time zone and, on 1.26, its `search_path` |
| A forced user | Unsafe: even new clients stay that user after `RELOAD` |
| An empty database, and then `PAUSE` | The prototype. The router must log in as each role. A restart loses the pause, and queries then reach the empty database. A late router's requests waited for 8 s at the former primary, and would run at the next cutover |
| **An empty database whose sessions fail** | Chosen |

The pool's `connect_query` copies the real database's defaults from `pg_db_role_setting`, sets an `application_name` that no client has, and leaves a failed transaction. PgBouncer must send `SET application_name` before a client's query. That fails, so it disconnects both sides without sending the query.
A failed transaction alone was not enough, because a client's `ROLLBACK` would end it. The guard is in the pool's line, so it survives a restart. The link's own logins prime the pool, so this router needs no roles or passwords.
The first version never logged in: PgBouncer builds `connect_query` in a buffer of 512 bytes. That is why the statement is so terse.

The pool beside the target pauses only from the start of a seal until its database opens. The source waits for that acknowledgement before it stops the applications, so this round trip is outside the write pause.

**`RELOAD` is late, not early.** The prototype repointed the front pool during the drain. A client that logs in to a repointed, paused pool makes PgBouncer [record a failed login](pgbouncer-interrupted-login.md). `RELOAD` and `RESUME` in one packet have no such window, and PgBouncer's log shows them under 1 ms apart.

**The 1.18 slowness had a cause.** pgJDBC sends `DateStyle=ISO`, and PostgreSQL reports `ISO, MDY`. PgBouncer before 1.22 then sends `SET` before every transaction, which doubles the round trips and the busy connections.
A PgBouncer reports a client's value back unchanged. With `datestyle=ISO` in the front and link lines, only the PgBouncer beside the database sees a difference, and its `SET` is local.
It is an option and no default, because `ISO` is half of the setting, and every client that sends no value inherits it. An independent test showed such a client storing day and month in another client's order.
The first version also put the value in the direct line, where it replaced the database's `DMY`. Now only links have it, the manual limits it to pools of pgJDBC clients, and the router refuses it where PgBouncer does not need it. The option was [later removed](postgres-route-at-scale.md#datestyle).

**The router's own clients fill the link.** `min_pool_size` applies only to a pool with a client. The prototype used a pool with a forced user and a secret name. The router now logs in as each role and sends nothing, which adds no way in.
PgBouncer adds three connections a second, and only a waiting query makes it faster. The fill therefore starts with the router, not with the move. In the benchmarks it overlaps loading and warm-up, so the migration's time includes only what is left of it: 33 s in all for a pool of 100.

**Two routers share a file without a lock,** which a frozen router would keep. Each line carries the epoch of its target, and a router leaves a pool alone if the file is ahead of it.

**Acknowledgements are rows, not an advisory lock.** A dead router releases its lock, so the seal took its death for an acknowledgement.

## What an independent test found

| Defect | Fix |
| --- | --- |
| Two clusters behind one PgBouncer both named their link pool `shard0_b`, so one application's writes were committed to the other's database | The name has the cluster's id, at both ends. A `--via` to another cluster's PgBouncer now finds no pool |
| `--force` passed a link without any connection | That is a blocker and a problem in status. Only an unfilled link is a delay |
| `auth_query` crosses the link as `auth_user`, which no check covered | The router requires it as a `--role` |
| Clients were told the priming database's `server_encoding` | The router creates that database with the real one's encoding, and another encoding holds the gate |
| A restarted router kept a time zone that had changed meanwhile, and did not load a new link pool size | It replaces the standby's connections when it starts, and reloads a changed line |

## The pause, by step

`postgres-cutovers` with 9 cutovers, PgBouncer 1.18 and PostgreSQL 18, on a virtual machine of 32 cores whose host was busy. Three PgBouncers per tier share the shard, because one was nearly saturated at this load. That alone divides the serial logins by three.
The steps are medians, in ms from the first `PAUSE`. A router logs its acknowledgement when the source has answered it.

| Commit | To site | Acknowledged | Source closed | Drained | Decided | Target open | `RESUME` | Longest write of each cutover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a6635e10 | b | 111 | 129 | 158 | 162 | 205 | 213 | 494, 836, 506, 341, 342 |
| a6635e10 | a | 142 | 229 | 273 | 278 | 325 | 312 | 630, 586, 371, 359 |
| 107c5067 | b | 58 | 87 | 117 | 121 | 168 | 130 | 1,995, 229, 419, 1,970, 218 |
| 107c5067 | a | 144 | 155 | 188 | 193 | 233 | 224 | 293, 322, 1,735, 273 |

No request failed. The host withheld 7% of the first run's CPU time, and 20% of the second's, whose control windows took up to 702 ms. The checker counted 144 violations in the second run, and their kind was not recorded. One of its writes took 2.4 s, which breaks P5 inside a cutover command.

Three later runs at 2ef1e1d5 had a quiet host, no violation and no failed request. Their pauses were 193-225 ms towards site b, and 237-286 ms towards site a, against a target of 250. [Performance](../docs/performance.md#postgresql-cutover) has their steps.

Three changes lie between a6635e10 and 107c5067, and were not timed one by one:

- **Backends were the largest part.** With pools of 100 at the database, each pause started backends for as long as a client waited. A new one took 6 ms to log in, and about 10 ms for its first write. The next seal then had to end them all.
  `--link-pool-size` lets the pools at the databases stay at 12. Closing site b fell from 87 to 11 ms after the last acknowledgement.
- **Requests cross the link while the target opens.** The former primary announces the decision, and the pool beside the target holds what arrives. `RESUME` moved from 8 ms after the target's report to 38 ms before it.
- **A router rehearses its pause,** because the routers' first `PAUSE`s were 86 ms apart, against 29 ms in the median.

**The limit.** Towards site a, the transactions in flight need 90 ms. The acknowledgement, the marker, the drain's report and the decision then cross the link once each, which makes 150 ms. Towards site b, the marker, its report and the decision take 45 ms, and a queued transaction then needs 75 ms more.
The rest is local: two commits, ending the source's sessions, and about 45 ms in which cold backends work off the queue.
With `--decide-at target`, the way to site a would save two crossings. That was not measured.

**Not built.** The source could close 30 ms earlier if it watched its own sessions instead of waiting for idle routers. But a session is also idle between PgBouncer's `SET` and its query, so that would fail requests.

Four such shards saturated that machine: one uses 6 to 7 cores. Two runs gave no result, and the second showed repeated aborts.

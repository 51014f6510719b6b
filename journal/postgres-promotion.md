# Promotion on PostgreSQL

**Problem.** `cluster promote` refused PostgreSQL. The loss of the primary site was a permanent outage beside a verified copy. Three things were missing at the standby:
only a seal carried the sequences and the `CONNECT` grants, only the primary stored its epoch, and nothing told a returning primary that it had been replaced.

The [orchestration](promotion.md) is unchanged. The driver implements `SitePromoter`, and the planner decides from the same reports.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does the standby know its epoch? | The replicated row of `twoshape.epochs` holds the record, in the transaction of the epoch's script | A record that the leader writes at the standby lags the stream, so a purged shape could be served |
| What carries sequences and grants? | A trigger on the heartbeat's row | A job of its own needs a session and a round trip per shard. A new table must join the publication of every running move |
| How often are sequences read? | Every 200 times the duration of the last read, from 0.9 s to 30 s | Each heartbeat is 25 reads a second. A test for idleness by transaction id fails on a server with several shards |
| What if the heartbeats had stopped long ago? | The promotion also takes the furthest value in each column that the sequence fills | The margin alone: heartbeats need a control leader and the stream does not, so surviving rows can be any distance ahead |
| What is the last commit? | The time of the last heartbeat | The origin's LSN needs a grant on `pg_replication_origin_status`, and no application can compare it with its own log |
| Does a preparation close an open primary? | No. Its writes survive the promotion | Closing it pauses the routers' pools, and a cancel has no new epoch with which to resume them |
| When does the database open? | In a step of its own, one number before the promotion's epoch | With that epoch: a shard that is behind can refuse its script until queued rows are converted, which needs an open database |
| Who fences? | Every process that reads both control rows | The leader alone: the lost site's clients often reach a router first, and its own control nodes may not reach the new leader |
| How does a database tell a lost history from a new copy? | By the promotion's row in the replicated `twoshape.epochs` | Comparing epoch numbers lets the higher id win a conflict, which the model rejects |
| Which rows does the export print? | Those whose `xmin` is not older than the oldest transaction at the last heartbeat | A comparison with the survivor also prints every row that changed there since, and fails after a contract. `pg_visible_in_snapshot` misjudges subtransactions |

## A restarted primary needs the standby's answer

A control leader used to confirm a restarted primary without the other site. The lost site's nodes can elect such a leader, which would then accept writes beside the survivor.
A leader now needs to have seen, in its own term, either the unpromoted standby or the confirmed primary. So a database that restarts under a running leader is confirmed as before.
The cost: if the primary site restarts as a whole while the standby is down, writes wait for `cluster confirm-primary`. The row store has the same rule.

## The only voter

A promotion starts the control log with one voter. If that node died before the others became voters, no leader was elected, and the command could even have reported success.

- Starting with all surviving nodes as voters does not help. The others delete their logs for the new incarnation, and an empty replica does not vote.
- The command now returns only when the log has three voters, and repeats the promotion itself if the voter is gone and no leader appears within 3 s.
- The planner refused a standby whose control nodes had no log. After a confirmed attempt that is the normal state, so it now accepts it if shard 0 is irrevocably prepared.

## What a test on real sites found

| Defect | Cause | Chosen | Rejected |
| --- | --- | --- | --- |
| The command failed after 30 s if the lost site had dropped packets for over `wal_receiver_timeout` | The apply worker was reconnecting, and notices `DISABLE` only afterwards. The earlier tests killed or froze the site just before the command | The preparation terminates the worker | `connect_timeout` in the subscription: the worker connects asynchronously, for which libpq has no timeout |
| A site that was restored from before a cutover, with its control nodes, accepted writes beside the new primary | Its leader took any answer of the other database as proof that this was the standby | That database must not have become the primary later than the log's primary | Comparing epochs: the outdated log can advance too |
| A standby whose table was known to differ could be promoted | Only a full verification writes its result to the control log. The automatic comparison after DDL kept its result in the leader's memory | Each comparison records a mismatch at the standby | |
| Commits from before `LAST COMMIT` were missing from the survivor and from the export, without a warning | Their table or partition was not published yet | A heartbeat names the unpublished tables. The survivor records which tables it had, and the export prints all rows of the others | Reading the list only with the sequences misses a partition of the last second. Reading it in each heartbeat scans `pg_class` 25 times a second, so only a new highest table id triggers that |
| A partition that was being copied made the promotion impossible | The documented `DROP TABLE` waits for the copy's worker, and PostgreSQL refuses to drop a table whose copy is unfinished | `abandon_table()`, after which the preview names the table | A warning alone would open an empty table without the operator's decision |
| Every insert failed with `smallint out of range` | The margin followed the sequence's range, and a sequence is a `bigint` by default | The narrowest filled column bounds the range | |
| `migrate recopy` refused a fenced site | A promotion ends the move, so there was no standby | It empties the fenced databases | Starting a copy at once needs an epoch that attaches a standby to a running migration |

`DROP SUBSCRIPTION` also connects to the publisher if a table's copy is unfinished, even without a slot name. The driver first sets a connection string that libpq rejects.

## Promotion in expand and dual-shape

No gate of these phases waits for the copy, so only the command's own check protects them. The tests hold the copy of one row with a `CHECK` that waits for an advisory lock at the target, lose the source, and expect the refusal.
They then restore the source, let the copy finish, and lose it again. With the planner's check removed, the command no longer refuses, and the test fails.
A pause would not do: `advance --to dual-shape` runs the paused work that it waits for.

## Measured

One machine with a load average of 40 to 90, PostgreSQL 18, two shards and six control nodes, in `PostgresPromotionIT`. Each time runs from the confirmation until every writer has committed at the survivor.

| Case | Time |
| --- | --- |
| A killed site, inside a cutover (five runs) | 0.6 s to 0.9 s |
| A killed site, and then the new log's only voter (three runs) | 4.0 s to 4.3 s |
| A frozen site, with two tiers of PgBouncer and JDBC (two runs) | 5.0 s and 5.3 s, of which 3 s is the check that the site is silent |

The frozen case first took 7.7 s and 11.1 s. With `sslmode=prefer`, pgJDBC tries a frozen server twice, so the check took 6 s, and so did each attempt of the JDBC writers.
One deadline now bounds the check, which had opened the survivor after 6.5 s. The writers now name one `sslmode`.

The heartbeat's trigger takes 0.1 ms (median of 101, `EXPLAIN ANALYZE`). A heartbeat that also reads the sequences takes 0.4 ms with 10 of them and 8.5 ms with 1,000.
An idle primary writes one heartbeat a second, so 10 sequences cost 0.0004 cores. The interval keeps 1,000 sequences at 0.005 cores.

The real runs also found a wrong message in the shared planner. It reported a lost step when the surviving target had the seal itself.

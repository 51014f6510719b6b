# Why the full test run failed now and then

## Problem

Three full runs in a row each failed one to three of about 860 tests on PostgreSQL, never the same ones. An independent tester matched the messages to races, and reproduced most of them.

| Test | Cause | Entry |
| --- | --- | --- |
| `SitePromotionIT` | The product signalled an apply worker that had no role yet | [Refused signals](postgres-refused-signal.md) |
| `PostgresIT.twoShardsMoveRollBackAndMoveAgain` | The product did not count a write before a new primary's first sample | [The quiet period](postgres-quiet-period-gaps.md) |
| `ShardControllerIT` | The test suspended a backend inside its commit, which then kept `WALWriteLock`. It now suspends only backends without a transaction id | |
| `PostgresWorkersIT` | The test required at once that a job is not on the leader. The leader takes it if no other node answers its first ping, and passes it on 5 s after the last epoch. The test now waits for that. This cause was read from the code | |
| `RecopyIT` | Two sessions changed one row of `pg_subscription`, and PostgreSQL failed the second | [An open `GRANT`](postgres-open-grant-blocks-handover.md) has the same cause |
| `StatementStatisticsIT`, in a run with random delays before the driver's statements | Its tests shared one server, whose 5,000 entries were full by the fifth test. A count showed 7 evictions during the one that failed. Each test now starts with a reset, and an expected failure shows that the product misses an evicted read | |

## Changes to the fixtures

- The cluster suite starts after the others have ended, and runs five clusters on 32 cores instead of six. The driver's suite, which mostly waits, runs eight threads instead of six.
- Servers lease their ports outside the ephemeral range, where no outbound connection takes one between the choice and the start.
- Awaitility no longer blames another thread's uncaught exception on a waiting test.
- A test fails if the driver logs a `NullPointerException`, a syntax error or a refused signal, even if its retry succeeds. The first run with that check found [another race](postgres-dropped-object-in-check.md).
- A failed test saves the end of its servers' logs, which `run-tests` prints after the assertion.

## A search with stalls and delays

A fourth run failed in [a test that needed a slow machine](benchmark-timeout-test-needed-a-slow-machine.md). The tests then ran on 8 overloaded cores, while a script stopped some or all of their JVMs, servers and PgBouncers for 0.3 to 1.5 s every few seconds. Some runs also delayed the driver's statements by up to 800 ms. Others delayed the test's by up to 900 ms, which imitates a faster driver.

| Test | Cause | Change |
| --- | --- | --- |
| `MoveStreamIT` | The product | [A setup step outlived a rollback](postgres-setup-step-outlives-a-rollback.md) |
| `PostgresMonitoringIT` | A stall started an election, and the browser logged the dashboard's correct 503 | It and `MonitoringIT` have one control voter, and still permit no logged error |
| `TwoTierRouteIT`, twice | A stalled router missed its 400 ms, and the source correctly refused the seal | The test is unchanged, and the driver's default is now 600 ms, so a longer stall still fails it. A timeout of 2 s for these tests (8a5dea40) was undone, because it would hide a slow router |

Reading found three more, which were not reproduced:

- A test's session had the driver's `idle_in_transaction_session_timeout` of 10 s, after which it lost the lock that ordered the test's steps.
- `PostgresIT` read the files of running nodes, which can delete one meanwhile.
- `PostgresPromotionIT` read the leader before it knew that the first leader had been killed.

Two checks remain sensitive to a stall inside a seal, because that is what they measure: `PgbenchIT`, whose transaction a seal ends after 250 ms, and the smoke scenario's limit of 2 s on a write pause. Both run alone.

`run-tests` now ends with one line for each failure, because CI keeps only the end of its output.

## The warm-up's files

`JitWarmUpTest.timeoutEndsTheRunAndDeletesItsFiles` failed once at a load average of 120, after 9.5 s, with its directory left behind. The warm-up deletes its stores only once its threads have ended, and it waited 5 s for each.
That cause was read from the code. It now waits up to a minute more.

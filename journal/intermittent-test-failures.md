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

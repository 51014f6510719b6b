# A benchmark test passed only on a slow machine

**Found by** CI, in `PostgresRunningClusterIT.runThatTimesOutIsStillAuditedAndShowsEachPlantedViolation`. Two full runs on a slower machine had passed. CI kept the assertion's line, but not its value.

**Cause.** The test paused the migration, and expected the next commands to time out after 1 s. But a pause holds no later command. With a timeout of 30 s both finished, and the same assertion failed, in two of two runs.
So the test passed only where expand or dual-shape took over a second. That CI's run failed in this way is inferred.

**Fix.** The test's last step waits for the paused copy, which no machine can finish. It now also passes with a timeout of 20 s.

**Wrong guesses.**

- That a slow plan inspection made the client cancel the command, which changes the message. A delay of 2 s did not show it, because the inspection precedes the first poll's answer.
  A leader that stalls at the timeout does lead there, and the message then blamed the operator: "cancelled by NAME". It now begins with "timed out" (`OperatorClientTest`).
- That a lock on the table would hold expand. The test's session first lost it to `idle_in_transaction_session_timeout`, and then `migrate start` refused the plan because of it.

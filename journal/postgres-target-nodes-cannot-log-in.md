# A cutover moved the voters to control nodes that could not log in

**Found by** an independent tester of connections.

**Symptom.** The target's control nodes had an outdated password. Every gate was open, and after the cutover no node steered either database.

**Cause.** Nothing used those nodes' credentials before they became the voters.

**Fix.** Before a cutover, each of them logs in to each server once a minute. The gate `control-login` closes if no majority is left after two failures in a row, at a database that the leader reaches.

**A hole in that fix.** It trusted a success for a minute, so that a slow login would not delay every cutover. A second independent tester cut the nodes' route 10 s before the command, and the rollback hung again.
A command now makes them log in anew, and waits for a majority's results. That runs beside the other gates' inspections.

**Remaining.** A rollback has no such gate.

**Test.** `PostgresConnectionsIT.cutoverWaitsUntilTheTargetsControlNodeCanLogIn` and `cutoverNoticesAPasswordThatHasJustBecomeWrong`.

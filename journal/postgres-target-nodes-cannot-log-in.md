# A cutover moved the voters to control nodes that could not log in

**Found by** an independent tester of connections.

**Symptom.** The target's control nodes had an outdated password. Every gate was open, and after the cutover no node steered either database.

**Cause.** Nothing used those nodes' credentials before they became the voters.

**Fix.** Before a cutover, each of them logs in to each server once a minute. The gate `control-login` closes if no majority is left after two failures in a row, at a database that the leader reaches.

**Rejected.** A gate that needs a recent success. A slow login on a busy machine would then delay every cutover.

**Remaining.** A password that becomes wrong in the last minute is not noticed, and a rollback has no such gate.

**Test.** `PostgresConnectionsIT.cutoverWaitsUntilTheTargetsControlNodeCanLogIn`.

# Two concurrent starts left nodes that no command could stop

**Found by** an independent tester of the operator's tools.

**Symptom.** After two `cluster start` commands at once, `cluster stop` succeeded while three or four nodes still ran.

**Cause.** Both started each node. One process exited on the data directory's lock, and its pid could be the one recorded.

**Fix.** The check, the start and the record of a node are under one file lock. So is the creation of a local cluster's directory, which had the same race.

**Test.** `LauncherTest.startWaitsForAConcurrentStartAndKeepsItsProcess`.

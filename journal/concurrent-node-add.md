# Concurrent additions of a node all succeeded

**Found by:** an independent test of the operator's commands.

**How it showed:** Three `node add` commands for one host exited with status 0, and added one node.

**Cause:** Each chose the same id and ports, and an equal node counted as a retry.

**Fix:** An existing id is refused. A real retry has the same request id, and still gets its first result.

**Tests:** `RequestIdentityTest.secondRequestToAddTheSameNodeIsRefused`.

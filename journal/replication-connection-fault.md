# A fault of only the replication connection stopped a stream

**Found by** a search for schedules that explain [a shard that did not stream](scale.md). That run's logs are gone, so this is a cause with the same symptom, not a proven one.

**How it showed.** On 12 processes of release 0.2.0, a packet filter dropped the replication connection between a shard's two leaders, and new connections to both. The status had no problem, and a rollback waited at `replication-lag` for all of its 30 s.

**Cause.** Each traffic class has its own connection, but only the interactive one carried [pings](node-relay.md).

**Fix.** Every other connection in use carries a ping each 500 ms. After 4 s without any answer from a peer that is otherwise reachable, that class goes through a relay until a direct ping arrives again, and the status names the link.
Unlike the interactive route, a delay never counts: these pings wait behind data, and a relay would share the congested link.

**Test.** `PauseCausesScheduleTest.streamIsRelayedWhenOnlyItsReplicationConnectionFails`. It now drops everything on that connection, where it dropped only the stream's frames. With the packet filter, the rollback took 1.7 s.

**Cost.** Four small messages a second for each direction of such a connection.

# A write at the standby overwrote rows of the primary

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** One script ran at both sites: `DISABLE TRIGGER USER`, an update that multiplies by 100, and `ENABLE TRIGGER USER`. The primary's 5 became 50,000.

**Cause.** The fence is a trigger, and the open primary applied whatever the standby committed.

**Fix.** An open database subscribes only to the other site's heartbeats. Its seal subscribes to everything again, and ends a worker that has not restarted for that.
The fence now also fires with `session_replication_role = replica`. Disabling it invalidates the table's verification, and the driver enables it again.

**Test.** `MoveStandbyIT.writeWithoutTriggersAtTheStandbyReachesNoClient`.

**Rejected.** A trigger at the primary that refuses the stream: the same script disables it there.
Publishing nothing while the database is closed: a sender that kept the old setting in its cache would lose the new primary's writes without an error.

**Cost.** Each seal restarts one apply worker.

**A copy that 0.2.0 made** at first kept its full reverse stream, because version 17 cannot decode WAL that is older than a publication.
See [its own entry](postgres-standby-write-after-upgrade.md).

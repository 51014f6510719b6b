# An event trigger wrote the subscription's password to the log

**Found by** an independent tester of connections.

**Symptom.** With a trigger that only ran `RAISE LOG`, `plan check` put the password into that message's context.

**Cause.** [The temporary function](postgres-password-in-logs.md) is created through `EXECUTE`, which fired the trigger unless the role could set `event_triggers`.

**Fix.** That statement runs with `session_replication_role = replica`. If a trigger would still fire, the driver does not send the password, and `plan check` reports `event-trigger-password`.

**Cost.** A database with such a trigger needs one of the two grants.

**Test.** `ConnectionFormsIT.eventTriggerLogsNoPassword`.

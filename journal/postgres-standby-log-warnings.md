# The standby's log got a warning at every poll

**Found by** an independent test of fixes to the PostgreSQL move.

**Symptom.** "SET LOCAL can only be used in transaction blocks" every 0.6 s, in the log to which `migrate status` refers for errors.

**Cause.** The first statement of a batch is not yet in a transaction block.

**Fix.** Those batches use `set_config`.

**Test.** `MoveStreamIT.streamingLogsNoWarningAtTheStandby`.

**A second case.** During a copy, the standby's log got about 30 errors a second: "a batch of term 1 and epoch 3 is not current". The standby had received the epoch's row, so the driver tried to repair its table's triggers.
But a standby confirms no epoch until its copy is complete, and a stale batch is retried after 20 ms. Those steps now wait for the confirmation (`StandbyLogIT`).

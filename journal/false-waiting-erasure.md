# The status reported a waiting erasure with nothing to erase

**Found by** the project's own [records](retained-log.md).

**How it showed.** Long after a purge, nodes that restarted while a reader was behind said that purged columns stayed in their logs.

**Cause.** Every start repeats the erasure, in case a damaged log has lost its record. The log could not tell that precaution from a request.

**Fix.** The precaution is neither logged nor reported. A node that missed the purge still logs a request when its replicas apply it.

**Rejected.** Skipping the precaution if the log has a record of the last purge: damage can remove a later request and leave that record.

**Test.** `StatusScheduleTest.restartAfterTheErasureReportsNoWaitingErasure`.

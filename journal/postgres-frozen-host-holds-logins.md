# One frozen host of a URL stopped the stream for minutes

**Found by** an independent tester of connections.

**Symptom.** A URL listed a frozen replica first. The reverse stream did not start, and the rollback timed out.

**Cause.** The kernel accepted the connection, and the login then had the session's statement timeout.

**Fix.** With several hosts, each read of a login waits 3 s at most. A host that was silent is tried last for two minutes.

**Rejected.** Trying the last primary first. Beside an unfenced former primary, the driver would stay there while libpq's clients had moved, and no gate would notice.

**Test.** `ConnectionFormsIT.frozenHostDoesNotHoldASessionWithoutATimeout`.

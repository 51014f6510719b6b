# A subscription reached its own server, and status named no problem

**Found by** an independent tester of connections.

**Symptom.** The source's URL said `localhost`, and the target had the same port, database and password. `plan check` passed, and the copy stayed at 99%.

**Cause.** The trial accepts any server that allows the login. The stream's monitor ignored a subscription without tables.

**Fix.** The check refuses a local address with the subscriber's own port. Status reports a subscription without tables, which covers any other wrong server.

**Rejected.** A proof of the peer's identity. A publication would be a change by `plan check`, and the trial's session is too short to be seen reliably.

**Tests.** In `ConnectionFormsIT`, `addressThatLeadsASubscriberToItselfIsRefused` and `subscriberThatHasReachedAnotherServerIsReported`, which follows the remedy.

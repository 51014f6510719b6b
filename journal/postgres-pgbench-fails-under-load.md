# PgbenchIT failed beside other tests

**Found by** a run of the module's tests, soon after their classes began to run in parallel. The test was then marked `@Isolated`. That run's log was not kept.

**Symptom.** On one core with three busy loops, 3 of 3 runs failed: a seal ended the connections of one to three `pgbench` clients.

**Cause.** The test requires that no client gets an error, which holds only if PgBouncer's pool becomes idle within 100 ms. Two of those runs logged each pause.
In 8 of their 12 seals the pool was still busy after 100 ms, and both errors came in such a seal. All eight clients update one row, so a slow machine makes them queue for that long.
Ending such a transaction is the documented behavior, and waiting for it would let any client stop a cutover.

**Decision.** The test stays isolated, as it ran in release 0.2.0, with the same load and assertions. Running it in parallel removed its precondition, and accepting errors would weaken it.

# A slot's mirror had other changes than the slot

**Found by** an independent tester of the PostgreSQL move, as two bugs.

**Symptoms.** Both needed a consumer that lagged at the cutover.

1. With `publish_via_partition_root`, it missed the first 4 s of writes to a partition that a job had attached.
2. After `twoshape ddl` had changed a column's type, it got a `TRUNCATE` and every row as an insert. A subscriber lost the rows that it had from another shard.

**Cause.** A mirror decodes the standby's WAL. The standby attaches a partition late, and writes a table's rows itself after some DDL. Neither event made the mirror outdated, so no gate waited for the consumer.

**Fix.** The mirror's hash includes `pg_inherits`. A step that writes rows marks the standby's mirrors as outdated in its own transaction, so the driver replaces them and the gate waits.
It also raises their required LSN, because the primary may be lost before that. A constant default writes no row, and leaves them valid.

After a cutover, the standby may still have the user's own slot, which a superuser's consumer can be reading. Nothing can hide the writes from that, so the command refuses the statement until the slot has moved.

**Rejected, by reasoning.** A counter of such steps in the hash. A sequence jumps after a crash, and a column of the control row would be locked for the whole replay.

**Cost.** A cutover waits for consumers in more cases. The refusal includes a new column with a constant default, because only the standby can tell that the values are equal.

**Test.** `ConsumersIT.cutoverWaitsForAConsumerIfTheStandbysWalHasOtherChanges`. The raised LSN has no test.

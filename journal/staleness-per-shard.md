# A shard accepts the previous epoch while the next is pending

**Found by** a review of the project's records against its promises.

**How it shows.** An epoch has committed, and one shard has it. Another, which has not heard of it, applies a write that carries the previous epoch.

**Cause.** A shard learns an epoch by a message, and orders it with its writes in its own log.

**Why it stays.** A shard that has not received the message cannot tell this run from one without a new epoch. Refusing the write takes one of these:

| Option | Promise that it breaks |
| --- | --- |
| Ask the control log for each write, or hold a lease from it | Shards serve with every control node down; no clock affects safety |
| Stop all shards before any gets the epoch, as a cutover does | Writes pause only in a cutover. One slow shard would stop the others, and no rollback could supersede a pending epoch |

**Why no value is at risk.** An epoch takes effect when it is active, and only then does its command succeed. From that moment every shard refuses the previous one.
Before it, the write is evaluated under the epoch that it carries, and each row has one shard. A write that precedes expand or an amendment is converted by the backfill that follows.
One that precedes contract is stored in both shapes, behind the loss fence, and the purge starts only once contract is active. The one step at which two shards must not differ, the change of site, does stop all shards first.

**Test.** `PendingEpochScheduleTest` forces the schedule, and is expected to fail. `ContractScheduleTest` covers the purge.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

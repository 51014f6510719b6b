# A superuser's partition kept a rollback pending, with no remedy

**Found by** an independent test of the PostgreSQL schema change.

**Symptom.** A superuser added a partition to the plan's table. The rollback stayed pending, and status said only `permission denied for table`.

**Cause.** A partition belongs to its creator, and a change of phase alters every partition.

**Fix.** Status names the partition within a second of its creation, with the `ALTER TABLE ... OWNER TO` after which the migration continues. The driver's role may not run that itself.
A rollback does not wait for it. As when it lacks the table's lock, it revokes the view's write privileges and replaces the functions, which alters no partition.

**Test.** `PartitionOwnerIT`.

# Disabling the old shape, and cleanup, as epochs

**Problem.** [Evidence of reads](postgres-usage-evidence.md) is incomplete, and contract cannot be undone. An operator needs a trial that can.
Contract on PostgreSQL also keeps the retired columns, because `INSERT INTO t VALUES (2, 7)` would fill another column once they are gone. A later step must drop them, at both sites and in order with the stream.

**Disabling is a stage of the table, not a phase.** The options were only reasoned about.

| Option | Verdict |
| --- | --- |
| A phase between site-cutover and contract | Every plan passes every phase, so `migrate advance` would change its meaning for existing scripts |
| A flag that is legal in any phase | Every pair of flag and phase needs a script, and a seal could meet renamed columns |
| A stage that is legal only in site-cutover | Chosen. Contract is the only step that follows it directly |

The stage keeps both shapes readable for the store's own work, such as verification. Only the list of served shapes shrinks.

**A rollback enables first.** Refusing it would cost an operator one more command in an emergency. Enabling inside the seal would put DDL and a table lock into the write pause.
So the planner puts an enable epoch before the rollback's steps. The cost is that a rollback of a cutover then waits for that epoch, which on PostgreSQL needs the table's lock.
An enable may supersede a pending disable, since a disable that cannot get its lock must not trap the operator.

**Cleanup is a flag on the table.** It is false in data of earlier formats, so a table that an earlier release contracted needs a cleanup without any conversion.
Plans and the catalog rebuild the table's record without knowing the flag, so `Transitions` carries it over a start and an amendment.
Deriving it at a discard looked simpler, but would have marked as clean a table that 0.3.0 had moved and then begun to migrate again.

**Tests:** `TransitionsTest`, `CommandTest`, `OldShapeTest`, `DisabledShapeScheduleTest`, and the random operator of the simulator. The history checker flags a write that is accepted in an epoch that disables its shape.

# A standby that missed the upgrade stopped its stream

**Found by** an independent tester, on 0.4.0.

**Symptom.** The standby of a move was down from the upgrade until contract. When it returned, its apply worker failed for good with `missing replicated column: "twoshape_stamp"`, and the purge and cleanup waited.

**Cause.** The primary added the column outside the stream. The standby added it by itself, but only while the current epoch had a table with two shapes. It still had to replay the writes from before the contract.

**Options.**

| Option | Result |
| --- | --- |
| Hold the primary's upgrade until the standby answers | A lost standby would stop refinement and every rollback. Not built |
| Let the standby decide from its installed triggers | They do not show whether the plan needs the column, and the epoch no longer has the plan. It also cannot place a renamed column between the right two writes. Not built |
| Send the script through `twoshape.ddl_steps` | A move of an earlier release does not subscribe to that table yet. Not built |
| Send it in a new column of the current row of `twoshape.epochs` | Chosen. Every release has subscribed to that table |

**Fix.** `ShapeUpgrade` regenerates the table's objects at the primary, and stores the script in the same transaction. The standby's apply worker runs it.
It cannot apply that row before its own schema has the new column, so the script never meets the routines of an earlier format. A standby that is still copying the table regenerates by itself, as before.

**Tests.** `StampUpgradeIT.standbyThatMissesTheUpgradeAndTheDiscardCatchesUp`, and `Format3MoveUpgradeIT.standbyThatMissesTheUpgradeAndTheContractCatchesUp`.

# Seven defects in widen_integer and in moved slots

**Found by** an independent test of both features before their release. Each repeated through the command line, and not without its trigger.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A script disabled a table's triggers, gave its rows another parent, and deleted the former parent. The rows were deleted too, also with `change_type` | The new shape's foreign key cascaded on the outdated value | A check compares the row with its stamp, on each column whose key has an action. A trigger would be disabled with the others |
| After cleanup, `INSERT INTO items VALUES (DEFAULT, 7, 500)` stored 500 as the id | The widened column is the last one. The guard at contract does not see `DEFAULT` | The warning `column-order`, which stops the start until it is waived. PostgreSQL cannot reorder columns |
| A lagging consumer with `publish_via_partition_root` missed a `TRUNCATE` | The stream truncates partitions, and such a publication sends only a truncation of the root | The standby also truncates the root, once it is empty. Doing that first could delete the rows of a partition that only the primary has detached |
| After a rollback, a consumer missed the first changes of a newly published table | The former primary got the publication's change seconds later | The rollback waits until the slot has moved |
| A superuser's consumer, which read at the former primary, missed a new table's rows | Its position there counted as proof that it had every earlier commit | After such a change the mirror stays, and the consumer gets duplicates |
| After a server's crash, `migrate move-slot` demanded a new snapshot, and a stopped consumer held a rollback | A crash moves a slot back to its last saved position | The mirror's record keeps the largest confirmed position |
| A consumer with `origin = none` that read through SQL, or connected only briefly, missed the changes that it had not read before a cutover | Only a streaming session shows its options | The warning `unseen-consumer`, at the start and at the cutover |

**Not covered.** From the code, though not reproduced: a `TRUNCATE` is still missed if a trigger of the user refills one of the truncated tables within that statement.

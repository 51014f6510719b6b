# A promotion lost every row of a partition that was being copied again

**Found by** the author of [the first fix](postgres-renamed-partition-dropped.md), as three cases that it left open.

**Symptom.** The standby replaced a renamed partition if the job had changed its indexes, if one transaction wrote both names, or if it took another table's name. A promotion during the new copy had none of its rows.

**Cause.** The standby dropped its only copy first.

**Fix.**

| Case | What the standby does now |
| --- | --- |
| Other indexes | It renames the table, and drops and creates indexes to match. An index that needs more than `CREATE INDEX`, or that does not fit the rows yet, still replaces the table |
| Any replacement | The transaction that drops the table copies its rows, as text, into `twoshape.retained_rows`. They are deleted once the new copy is complete. A promotion prints the call of `twoshape.restore_rows()` |

**Rejected, by reasoning.**

- Keeping the table under another name. Its foreign keys, triggers and types would refuse later DDL in the stream.
- Inserting the rows in the promotion. That has no bound on its time, and would bring back deleted rows unasked.
- A partitioned table as an alias for the second name. The stream skips a table outside its subscription, and a refresh keeps only one table per published name.
- A trigger that sends the rename through the stream. It would have to compare every partition's name in each write statement.

**Wrong guess.** The test first expected exactly the rows from before the job. The retained table also has the first write of the transaction that used both names, because the stream applies that one and skips the second.

**Still open.** A promotion during the new copy loses the partition's writes since the rename.

**Cost.** A replacement writes the partition's rows once more at the standby.

**Tests.** `SitePromotionIT.survivorHasTheEarlierRowsOfAPartitionThatItWasCopyingAgain` and `PartitionFollowerIT.standbyKeepsTheRowsOfARenamedPartitionWithOtherIndexes`.
`standbyKeepsTheRowsOfAPartitionThatOneTransactionWritesUnderBothNames` stays an expected failure.

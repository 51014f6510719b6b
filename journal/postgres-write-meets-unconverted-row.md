# A statement on an unconverted row erased its value

**Found by:** an independent tester. The increment in expand was a known issue.

**Symptom:** From dual-shape on, `SET unit = 'Apt 5'` made the whole address `Apt 5`, and `grams = grams + 1000` did nothing. It took an upsert of a row of an attached partition, or any update of a row that was loaded with disabled triggers.
A snapshot from a pending dual-shape read a failed row's earlier value. With `access: table`, the increment also did nothing in expand.

**Cause:** Only the view of a partitioned table tested the origin, and PostgreSQL does not apply a view's condition to the conflicting row of an upsert.

**Fix:** `UnconvertedRowGuard` has one condition: the row has this attempt's origin, or was inserted in the new shape. Every writable view tests it, and so does the row trigger.
An increment of null changes no value, so a trigger marks the assignment of a target. An old version's whole-row save also assigns a source or the stamp, and that removes the mark.

**Rejected:** A `NOT VALID` check of the stamp would also protect reads with `access: table`. But it refuses every bulk load with disabled triggers, and every staging table that copies the constraints.

**Costs:** The view reads the origin, so it gets no index-only scan. After a load with disabled triggers, a query of the view that reaches such a row fails until the scan has converted it.

**Still open:** With `access: table`, a read of such a row returns null. A condition on a new column can also pass over it before the view's test runs. Both belong to the known issue of disabled triggers.

**Tests:** `UnconvertedRowIT.statementGivesTheConvertedRowsResultOrFails` and `snapshotFromAPendingDualShapeCannotReadAFailedRow`.

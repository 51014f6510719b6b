# A write destroyed another column of its transform

**Found by** an independent test of the row store's values, and one of related bugs on both databases.

**How it showed.** With weight and length in one transform, an old-shape patch of the length turned 1,750 g into 1,000 g. A new-shape patch of a tax turned the price 19.99 into 19.98, and removed the row from the lossy list.

**Cause.** A write derived every output of the operation, and marked all of its inputs as written.

**Fix.** `ColumnDependencies` finds the outputs that depend on a write. The row store marks each cell as written or derived (`PartialCellGroup`), so amendments and the lossy count see the right cells. Agreement is checked for each connected set of columns, as separate transforms would have it. A write after which a connected set would disagree is refused. Running plans get this too.

PostgreSQL marks one written shape for each operation. Its trigger restores the independent outputs if the shapes then agree, and refuses the update otherwise. A new plan needs a transform for each independent set, and a later attempt cannot change such expressions.

**Test.** `WrittenValuesTest`, `MigrationModelTest`, `ModelAgreementTest` and `PartialTransformIT`.

**Rejected.** Refusing independent sets on the row store too would leave running plans, and connected transforms such as `x = f(a), y = g(a, b)`. Deriving only the outputs that read a changed column refuses a correct plan in which two lengths share a unit, so the set is closed over the reverse expressions, and a constant depends on the columns that read it.

**Remains.** Below dual-shape a conflicting old-shape write derives every output, because a rolled-back plan must not stop the old application. No fix can exist: with the independent value kept, the shapes would disagree (`WrittenValuesTest.conflictingWriteAfterARollbackKeepsAnIndependentValue`).

That conclusion was wrong: the row store now [lets such a row disagree](conflicting-write-after-rollback.md).

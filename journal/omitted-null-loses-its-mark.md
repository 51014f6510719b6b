# A cleared column got a value after two amendments

**Found by** an independent test of the row store's core.

**How it showed.** A client cleared one column of a transform with independent columns. An amendment connected all columns, a save omitted the null, and a second amendment derived 0 for it.

**Cause.** The save removed the null's mark. Only a transform with independent columns restored the marks of both shapes.

**Fix.** Every transform does (`CellGroup.markEachCell`).

**Test.** `WrittenValuesTest.saveThatOmitsAWrittenNullKeepsItForLaterAmendments`.

# A save of a failed row read back another value

**Found by** an independent test of the operator's tools.

**How it showed.** An amendment changed one output of a transform, and failed on a row's other column. A PUT that corrected that column was acknowledged, and its first column then read as the amended plan derives it.

**Cause.** [The correction derives every cell that is not written](correction-after-failed-amendment.md), also one that the PUT saved unchanged.

**Fix.** Such a write is refused, with the remedy. Below dual-shape it is applied, and its values count as written.

**Test.** `WrittenValuesTest.correctingSaveIsRefusedIfAValueWouldNotReadBack` and `correctingSaveAfterARollbackReadsBack`.

**Rejected.** Always marking the saved value as written would replace the other shape's written value with one from the defective plan.

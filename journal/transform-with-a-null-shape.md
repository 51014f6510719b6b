# A patch to null erased an independent value

**Found by** an independent test of the fixes to translation.

**How it showed.** A patch that left all new columns of a transform null erased an independent, lossy old value. Another such patch was refused.

**Cause.** Inputs that are all null give null outputs, and that rule covered the whole operation.

**Fix.** A write replaces a written value only if that depends on it. A derived value that it does not affect still runs its expression.

**Test.** `WrittenValuesTest.patchThatLeavesAShapeAllNullKeepsAnIndependentValue`.

# An untranslatable write removed an independent value

**Found by** an independent test of the fixes to translation.

**How it showed.** After a rollback, an old-shape length on which `up` fails, and then its correction, turned a written 1,750 g into 1,000 g.

**Cause.** The failure removed every output of the transform.

**Fix.** It removes only those that depend on the write, and keeps the marks of the others.

**Test.** `WrittenValuesTest.untranslatableWriteAfterARollbackKeepsAnIndependentValue`.

# A rolled-back plan refused a valid old-shape write

**Found by** an independent test of the operator's tools.

**How it showed.** A row had a null from the new shape, and an untranslatable value in another column of that transform. The patch that corrected the value got the old value's error.

**Cause.** The write cleared the mark for untranslated values before it was tested.

**Fix.** The conversion's failure records the mark.

**Test.** `WrittenValuesTest.untranslatableValueBesideAWrittenNullCanBeCorrected`.

# A replaced plan translated later writes

**Found by** an independent test of the fixes to translation.

**How it showed.** A value that was written in expand of a second attempt, and on which its plan failed, was served as the defective first plan translates it.

**Cause.** The [fallback to earlier plans](amendment-fails-on-a-row.md) did not know when a value was written.

**Fix.** A write whose translation fails puts a tombstone beside its source values. No earlier plan translates those, and the next successful conversion removes the mark.

**Test.** `WrittenValuesTest.replacedPlanDoesNotTranslateALaterWrite`.

**Sibling.** Two independent tests found that a value which one amendment translated became unreadable again under the next. The mark now holds its attempt, and later plans may translate the value (`valueThatOnlyAnAmendmentTranslatedStaysReadable`).

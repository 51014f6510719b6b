# An amendment rewrote text that the old shape wrote last

**Found by** an independent test of the row store's values.

**How it showed.** After a carried edit to `A-7-shelf 13`, an amendment of the separator gave `A-7/shelf 13` in the old shape.

**Cause.** The group counted as written in the new shape alone, so its text was derived again.

**Fix.** The text's own mark shows that both shapes are written. Both stay if the new `down` gives the text; otherwise the text is split anew. The attempts in between are replayed, so the result does not depend on their backfills. An attempt that an earlier release began keeps the old rule, since its replicas may be at different cursors.

**Test.** `WrittenValuesTest.amendmentKeepsTheTextOfACarriedEdit`, and `SecondAttemptTest.attemptThatAnEarlierReleaseBeganKeepsItsConversion`.

**Remains.** The backfill of such an attempt marks the text as derived. The record then equals that of a new-shape write, so no later amendment can tell them apart.

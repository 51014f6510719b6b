# A partition that was attached again kept outdated values

**Found by:** an independent test of the fixes for 0.3.0.

**Symptom:** A weight of 9 read as 5,000 g, and `--accept-loss` deleted it.

**Cause:** Only unconverted rows were queued, and the mark of a known partition survived `DETACH`.

**Fix:** The mark is a comment on the cloned row trigger. Rows whose shapes disagree are derived again from the old shape, the only one that a detached table has.

**Test:** `PartitionsIT.writesToADetachedPartitionAreTranslatedWhenItReturns`.

**Costs and alternatives:** Beyond a partition's first 100,000 rows, changed ones are only reported, by the verification that contract then requires.

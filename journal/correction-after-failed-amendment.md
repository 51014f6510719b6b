# A corrected row kept the values of a defective plan

**Found by** an independent test of the fixes to translation.

**How it showed.** An amendment corrected one output of a transform, and failed on another column of a row. A write that corrected that column was refused, or left the first output uncorrected through contract.

**Cause.** Two fixes met: the row had the earlier plan's values, and a write derived only the outputs that depend on it.

**Fix.** A write derives every cell of the operation that is not written. In a converted row, the unaffected ones come out unchanged.

**Test.** `WrittenValuesTest.correctionOfAFailedRowAppliesTheAmendmentToItsOtherColumns`.

**Cost.** A correcting PUT that saves such a derived value unchanged [is refused](correcting-save-reads-back.md).

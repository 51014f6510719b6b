# Empty cells erased unparsed text written during an import

**Found by** the project's own review.

**Symptom.** Known from the manual: without `_version`, the check for emptied text missed a client's later write.

**Cause.** The row was sent as one patch of all address columns, which may clear the text.

**Fix.** It is sent as two patches in one batch, the fields and then the unparsed column. The store refuses the second if there is text. A conditional write would also skip rows whose other columns changed.

**Test.** `ImportValidatorTest`.

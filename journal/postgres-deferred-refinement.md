# Deferred refinement lost fields, and contract left text unparsed

**Found by:** a review of the project's documented limits.

**Symptom:** An old-shape edit of the postal code replaced the unit `rear dock` by unparsed text. Text written just before contract was never split.

**Cause:** Refinement saw only the new text, and contract ignored the queue.

**Fix:** The queue keeps the fields that a client wrote. Refinement carries the edit by the plan's rule, and the trigger checks that the result joins to the text. Contract refuses to install while entries remain; the workers then close the old shape and finish them.

**Test:** `ConversionIT.oldShapeEditKeepsTheOtherFieldsThatAClientWrote` and `contractSplitsTheLastOldShapeWrites`.

**Costs and alternatives:** Still open: the split is a later write, not part of the client's. A trigger cannot run Java or wait for another session's update of its own uncommitted row, and the driver may require no extension. `ShapeKnownIssuesIT.oldShapeWriteIsSplitAtomically` records it, and [an attempt to wait for the driver](postgres-atomic-split.md) failed.

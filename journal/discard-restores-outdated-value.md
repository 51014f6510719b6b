# A discard restored an outdated value

**Found by** a review of the project's records, and an independent test of the promises.

**How it showed.** If the current `down` failed on a row, a discard gave it the value that some earlier attempt had stored, which could be older than one that clients had read.

**Cause.** The plans of earlier attempts were gone, so only the stored cell was left.

**Fix.** Reads and the discard both use [the newest plan that translates the value](amendment-fails-on-a-row.md). A discard therefore changes nothing that the old shape reads, and needs no gate. The reproduction expects a refusal, and so still reports a failure; its row reads the same before the amendment, after it and after the discard.

**Test.** `WrittenValuesTest.amendmentWhoseDownFailsChangesNoValueEvenInADiscard`.

**Remains.** 0.2.0 recorded no earlier plans. A row that its amendment made unreadable stays so until it is written or the plan is corrected (`SecondAttemptTest`). No fix can exist for that read, as the plan is gone.

**A migration that an earlier release began.** A second attempt of 0.1.0 looks like a first one, so the control leader scans every such table in the old shape before its discard, and refuses if a row is unreadable (`DiscardGate`). The new shape is closed by then, so no further such row can appear. Each attempt passes the condition on.
The scan first ran in the command line, which the operator API skipped. `UpgradeIT` now tries both on data of 0.2.0; `SecondAttemptTest` covers the condition.

**Cost.** That discard first sends the whole table to the control leader, and starts again if the leader changes.

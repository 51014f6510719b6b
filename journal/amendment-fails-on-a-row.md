# An amendment made acknowledged values unreadable

**Found by** a review of the project's records, and an independent test of the promises.

**How it showed.** After an amendment whose `down` fails on a written value, old app servers got `TRANSLATION_FAILED`. A failing `up` did the same to new ones.

**Cause.** A read derived the value with the current plan alone.

**Fix.** `Migration.earlierAttempts` holds each earlier plan. Where the current one fails, `RecordConverter` uses the newest that succeeds. It does not skip a plan whose translator this node lacks, since other nodes may still have it. For that operation of that row it is as if the amendment had been refused. The row counts as failed, so the read flip, the cutover and contract wait for it. Writes of its other columns succeed in both shapes.

**Test.** `WrittenValuesTest.amendmentWhoseDownFailsChangesNoValueEvenInADiscard` and `amendmentWhoseUpFailsLeavesTheNewShapeReadable`; `MigrationModelTest`.

**Rejected.** Checking every row first needs a scan of the table and a fence against racing writes, and one row would block the correction of all others. Serving the stored value is wrong after two amendments: the first one's correction may never have been stored.

**Cost.** The epoch grows by one plan text for each attempt, within its limit of 1 MiB. The formats that hold an epoch are at version 3. A failed row keeps a value that the amendment was meant to correct, such as `NULL_VALUE` from the functions of 0.1.0, until it is written.

**Remains.** A row from before dual-shape on which every attempt's `up` fails has no new-shape value. No fix can exist: the plan defines none, and refusing such writes in expand would let a defective plan stop the old application.

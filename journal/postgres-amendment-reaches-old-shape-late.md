# A corrected `down` lost the client's value

**Found by:** an independent tester.

**Symptom:** The new version wrote 5,000 g, and a faulty plan stored 50 kg. After the amendment, and before conversion reached the row:

1. The old version still read 50.
2. Its save of the unchanged row made it 50,000 g.
3. A rollback to baseline and a discard left 50 for good.

**Cause:** The old shape is the stored column, which only conversion corrects. Any assignment of it counted as a change, and a rollback ends the conversion.

**Fix of 2:** An assignment of the stored value fails with `55000` if the amended plan derives another one. The trigger sees the same row for an ORM's unchanged save and for a deliberate `SET weight = 50`.

**Wrong first fix:** It treated that assignment as no change, to keep the old version available. An independent review noticed that this reopened [an earlier bug](postgres-write-after-amendment.md): the acknowledged 50 read back as 5.

**Fix of 3:** A later attempt leaves a record in `twoshape.bypassed_tables`. So a rollback to baseline is followed by the repair scan, and discard waits for it. That scan now updates only the rows whose old shape may lack a write.

**Costs:** The old version cannot save such a row unchanged until the conversion reaches it, which can take hours. Another value succeeds, as does an update of other columns, which converts the row.
After an amendment or a second start, discard waits for one read of the table.

**Still open: 1.** No view lies between the old version and its column, so the amendment could only be reported as active later, once those rows are converted. That was not built.
Waiting for the whole conversion would keep `migrate amend` pending for hours. It needs the repair scan in expand, with a pace of its own, and a report of its end in the shard's status.

**Failed attempt at 1:** Correcting those rows under the amendment's table lock gave the right value at once. Run by hand on 300,000 rows, it blocked both versions for 3.5 s, and that time grows with the table.

**Tests:** `WriterShapeIT.writeOfTheStoredValueSurvivesAnAmendment`, `RollbackRepairIT.discardWaitsForTheSourceThatAnAmendmentCorrects`, and the expected failure `UnconvertedRowIT.amendmentCorrectsTheOldShapeAtOnce`.

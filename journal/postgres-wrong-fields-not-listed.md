# Rows with another row's address could not be listed

**Found by** an independent test of the upgrade.

**How it showed.** `VACUUM FULL` under 0.2.0 had given 1,918 of 20,000 rows the fields of another row. After the upgrade, `migrate verify` named one, and `migrate rows --failed` none.
Writing the correct text changed nothing, as the text was already correct.

**Cause.** The listing used only the SQL inspection, which cannot run a Java translator. No message named a remedy.

**Fix.** Verification and the listing share `RefinedRow`, which splits the text again and compares. The mismatch names the listing and the amendment. The manual has two more remedies that need no rollback.

**Rejected.** Verification could queue such rows for refinement. But fields that a client wrote while the trigger was disabled look the same, and would be overwritten.

**Test.** `UpgradeRemediesIT.rowsWithAnotherRowsFieldsAreListedAndEachRemedyCorrectsThem`.

**Cost.** With a Java translator, `migrate rows --failed` reads every row's text, as verification does.

**Remains.** If a client has since written such a row in the new shape, its text was joined from the wrong fields. Both shapes then agree, so no check can find it.

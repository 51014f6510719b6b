# Import refused ordinary files

**Found by** an independent test of import and export.

**Symptom.** Windows-1252, decimal commas, a title row, pandas' index column and `3.0` in JSON were refused, some with the wrong cause.

**Cause.** The readers knew none of these forms.

**Fix.** Titles, row numbers and whole doubles are read. The encoding and the decimal separator cannot be detected safely, so each has an option that its error names.

**Failed attempt.** At first any digits counted as a row number, which dropped an unnamed column of postal codes. A row number is now below its line number. The index of a filtered or sorted data frame cannot be told from such data, so the refusal names both readings and the option that omits the index.
An independent test then found that this refuses the index of a filtered data frame. Such numbers may be data, so that file is ambiguous.

**Test.** `ImportOptionsTest`.

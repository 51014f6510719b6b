# An import of one column stopped on large rows

**Found by** an independent test of import and export.

**Symptom.** With rows of 3 KB, every run stopped with `TOO_LARGE` after some batches.

**Cause.** Batches were sized by their request, but the store limits the rows as stored. Validation also missed a row that the update makes too large.

**Fix.** `BatchWriter` halves a refused batch. A single refused row is listed by key, and stops no other. Validation reads the live row of every partial update.

**Cost.** One read per row of a file that omits columns.

**Test.** `RestoreIT`.

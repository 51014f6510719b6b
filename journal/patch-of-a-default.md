# An amendment replaced a patch that equalled the default

**Found by** an independent test of the row store's values.

**How it showed.** A client patched `contact` to `never`, which was the default. An amended default changed it to `weekly`.

**Cause.** Only a changed value was marked as written.

**Fix.** A patch that names an added column marks it. A PUT does not, because it names every column. Nor does a patch of a translated column: that would hide a lossy row, and let an amendment replace the old-shape value that a client wrote.

**Test.** `WrittenValuesTest.amendmentKeepsAPatchThatEqualledTheDefault`.

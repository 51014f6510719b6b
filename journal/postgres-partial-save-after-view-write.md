# A partial save passes its guard after a write through the view

**Found by** an independent test of the fixes to the PostgreSQL table change.

**How it showed.** One transaction wrote through the view, and then saved another row's outdated `twoshape_*` column in the old shape. That reset the new version's value.
With a generated column, the guard also fails on `json` that `jsonb` rejects.

**Cause.** `UpdateGuards` takes the view's lock as proof for one statement, but it lasts for the transaction. It compares such rows through `to_jsonb`.

**Open.** No fix has been tried. The first needs a proof for each statement, and the second a comparison of records.

**Test.** `WholeRowUpdateIT.partialSaveIsRecognizedAfterAWriteThroughTheView` and `partialSaveAcceptsAnyJsonBesideAGeneratedColumn`, both expected failures.

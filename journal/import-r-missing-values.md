# Import stored R's missing values as text

**Found by** an independent test of the operator's tools.

**How it showed.** A file from `write.csv` gave a row the address `NA`.

**Cause.** Only a bare `NULL` counted as ambiguous.

**Fix.** So does a bare `NA` below a header with quotes, as R writes it. The refusal names `--null NA`. Elsewhere `NA` is usually a code, and stays text.

**Test.** `ImportOptionsTest.refusalNamesTheOptionThatReadsTheFile`.

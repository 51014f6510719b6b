# Reserved names turned function calls into casts

**Found by:** an independent test of the fix for [indexes after contract](postgres-index-after-contract.md), which caused it.

**Symptom:** After contract, `invoice_number('2027')` returned 2027 without calling the function, if a sequence had that name. An enum was hidden by the domain for a table outside the `search_path`.

**Cause:** PostgreSQL reads `name(literal)` as a cast if a domain has that name, and the domains are first in the `search_path`.

**Fix:** A name stays free if a function or a type other than a row type has it, or if several relations have it and none is in `public` or the table's former schema.
A sequence's domain rejects every value, so such a call of a later function fails instead of returning its argument.

**Test:** `ShapeNamesIT.functionWithTheNameOfASequenceIsStillCalledAfterContract` and `typesOfOtherSchemasAreNotHiddenAfterContract`.

**Still open:** Until the table moves back, that later function needs its schema's name, as does the row type that a new SQL function returns (`ShapeKnownIssuesIT`).
The owner's unqualified `CREATE TABLE` can hide a table whose name stays free. Of two row types with one name, the domain selects that of `public` or the former schema.

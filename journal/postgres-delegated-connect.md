# A delegated CONNECT grant failed every seal

**Found by** an independent test of the PostgreSQL move.

**Symptom.** Each seal failed with `dependent privileges exist`. Where a seal succeeded, a grant lost its option.

**Cause.** The seal revoked without `CASCADE`, and recorded only the grantees.

**Fix.** It records each grant's option and grantor, and opening repeats it in the grantor's name. `plan check` requires the membership that this needs.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

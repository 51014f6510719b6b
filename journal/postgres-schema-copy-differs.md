# The schema's copy differed from the source

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** A user mapping lost its options. With `standard_conforming_strings = off`, a view's backslashes doubled. A built-in function's revoked `EXECUTE` came back.

**Cause.** `pg_dump` omits options that its role cannot read, and escapes for the database's setting. A non-owner's `REVOKE` only warns.

**Fix.** The dump runs with the setting on. `plan check` refuses such a mapping, and compares the access to built-in objects.

**Test.** `CatalogComparisonIT` and `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

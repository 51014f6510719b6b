# A setting of the driver's role hid different time zones

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** The cutover ran, and a `timestamptz::date` changed.

**Cause.** The servers' defaults are read in a session of that role.

**Fix.** Such a setting is a blocker.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

# The servers' time zones differed

**Found by** an independent test of the PostgreSQL driver and the clients.

**Symptom.** `due::date = '2027-02-03'` found a row before the cutover, and not after.

**Cause.** No setting of the servers' configuration was compared.

**Fix.** `SettingsComparison` compares the 20 built-in defaults that change a statement's meaning. It reads them with `psql`, because pgJDBC replaces `TimeZone` and `DateStyle` as it connects,
and `pg_file_settings` needs a superuser.

**Test.** `MoveCatalogIT.rolesMustBeEqualAndTheDatabasesGrantsMoveExactly`.

**Cost.** Control nodes need `psql`, which is packaged with `pg_dump`.

# The database owner's pg_dump failed from the first migration on

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** `permission denied for table control`, also after detach.

**Cause.** Only the driver's role could read the tables of schema `twoshape`.

**Fix.** The database's owner may read them. Another role for backups needs `pg_read_all_data`.

**Test.** `MoveStandbyIT.ownerCanStillDumpTheDatabase`.

# A cutover lost a partition that was in the driver's schema

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** The operator created a partition at both sites as role `twoshape`. The cutover succeeded, and the target had 10 of 60 rows.

**Cause.** The default `search_path` begins with the role's name, so the partition was in schema `twoshape`, which every check skipped.

**Fix.** Any relation there that is not the driver's blocks `plan check` and the cutover, with the statement that moves it. The seal's catalog hash includes that schema's names.

**Test.** `MoveSealIT.partitionInTheDriversSchemaStopsTheCutoverUntilItIsMoved`.

**Rejected.** Replicating it in place: a new copy's schema dump must leave that schema out.

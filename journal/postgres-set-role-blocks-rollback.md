# A membership without SET stopped the reverse stream

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** After the cutover, the old site applied no write to one table, so the rollback waited.

**Cause.** A subscription writes each table as its owner. `plan check` required only that the driver's role inherits from it.

**Fix.** It also requires the `SET` option.

**Test.** `MoveStandbyIT.ownerWhoseRoleTheDriverCannotSetIsRefused`.

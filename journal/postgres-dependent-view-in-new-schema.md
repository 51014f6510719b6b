# Contract committed although a view read a replaced column

**Found by:** an independent test of the PostgreSQL fixes. Release 0.2.0 does not have it.

**Symptom:** A superuser's materialized view in the new shape's schema did not close the `dependents` gate. Contract committed, and then could not drop the column.

**Cause:** The exemption for the driver's own view covered every relation in its schema.

**Fix:** It also requires the view's name.

**Test:** `ReplacedColumnDependentsIT.applicationViewInTheNewSchemaIsADependent`.

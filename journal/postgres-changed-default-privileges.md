# A changed default briefly needs USAGE on its type's schema (open)

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** After `SET DEFAULT`, new-shape inserts fail with "permission denied for schema" until the control leader has copied the default, normally within half a second.

**Cause:** Until then the view [evaluates the table's default](postgres-view-defaults.md) from its text, and parsing a name needs that privilege.

**Why it is open:** Evaluating it as the driver's role would lend that role to the default, and change `current_user`. Using the outdated copy would store a wrong value.

**Test:** `ColumnDefaultsIT.changedDefaultNeedsNoPrivilegeOnTheSchemaOfItsType`, an expected failure.

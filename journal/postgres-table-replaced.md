# A table that was rebuilt under its name separated the shapes

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** In dual-shape, the owner renamed `t` and gave its name to a copy. Old-shape writes were then missing in the new shape, and status showed nothing.

**Cause:** The view and the triggers follow the renamed table, and the old version follows the name.

**Fix:** Once the driver has seen the rename, the new version's statements fail while another table in that schema has the name. Status names the remedy, and the `dependents` gate closes.
A table that keeps its name pays nothing for the check.

**Test:** `ConversionIT.newShapeFailsWhileAnotherTableHasThePlansName`.

**Open:** Until the driver's next look, or if the table was moved to another schema instead, the new shape serves the former table (`ViewKnownIssuesIT.newShapeFollowsATableThatReplacesThePlans`). No row is deleted. Only an event trigger could refuse the DDL, and that needs a superuser.

# An expired row of the migrating table is not converted

**Found by** an independent test of the [fix for time-dependent checks](postgres-time-dependent-check-stops-copy.md).

**Symptom.** With `CHECK (due > now())` on the migrating table, a row that is past due closes the conversion gate, which names it. No row is lost.

**Cause.** Conversion updates each row, and PostgreSQL evaluates every check in an update, even one that is `NOT VALID` or whose columns are unchanged.

**Open.** Drop the constraint for the migration, and add it again as `NOT VALID`.
The driver does not do that itself, because the application could then write rows that violate it. No other fix was tried.

**Test.** `ShapeKnownIssuesIT.rowThatViolatesATimeDependentCheckIsConverted`.

# An implicit cast depended on the session's time zone

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Two equal timestamps differed by six hours in the new shape.

**Cause:** PostgreSQL checks a generation expression before it adds the cast to the column's type.

**Fix:** The check includes that cast.

**Test:** `PlanCheckIT.implicitCastThatDependsOnTheTimeZoneIsRefused`.

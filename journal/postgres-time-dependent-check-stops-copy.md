# A time-dependent check stopped the copy

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** With `CHECK (due > now())` and a row that was past due, `plan check` passed and the copy failed without end.

**Cause.** The constraint counts as validated, so the standby had it before the rows, and evaluated it at the time of the copy.

**Fix.** After an error of the copy, the standby drops the uncopied tables' checks that read the clock. It adds each again after the copy, as `NOT VALID` if a row violates it. The `catalog` gate ignores whether such a check is validated.

**Test.** `MoveStandbyIT.rowsThatViolateATimeDependentCheckAreCopied`.

**Rejected.** Refusing every such check would refuse the harmless and common `CHECK (created <= now())`. Refusing only violated ones needs a scan in `plan check`, and a row can expire after it.

The stream, and a domain's check, have [their own entry](postgres-check-depends-on-time-zone.md).

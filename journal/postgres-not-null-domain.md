# A NOT NULL domain failed every insert

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Valid old-shape inserts failed from expand on.

**Cause:** The trigger cast null to the domain, to compare with the default.

**Fix:** That comparison is gone. An insert through the view still needs a value before the trigger runs, so such a column must have a default, or the plan is refused.

**Test:** `PlanCheckIT.domainThatRejectsNullNeedsADefault`.

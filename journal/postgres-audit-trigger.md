# An audit trigger failed every insert from expand on

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** `INSERT INTO history SELECT NEW.*` had too many columns.

**Cause:** Expand adds columns, and no check looked for whole rows.

**Fix:** `plan check` refuses a trigger that expands one.

**Test:** `PlanCheckIT.codeThatWouldSeeTheWrongColumnsIsNamed`.

**Costs and alternatives:** The first pattern also refused `row_to_json(NEW.*, true)` and parenthesized comparisons, which a later test found.

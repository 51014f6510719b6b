# A textual copy of a default failed inserts, and was dropped from other tables

**Found by:** an independent test of the PostgreSQL fixes. Release 0.2.0 does not have it.

**Symptom:** After an overload of a default's function, new-shape inserts failed with "function is not unique". A table created `LIKE` the view `INCLUDING DEFAULTS` lost its default at contract, and got null ids.

**Cause:** The view's default called a generated function with a textual body. Each caller resolved its names again, and contract dropped it with `CASCADE`.

**Fix:** The view has the bound expression again.

**Cost:** [A default and its sequence cannot be dropped together](postgres-default-dependencies.md). That refusal changes nothing, so it is the lesser harm.

**Test:** `ColumnDefaultsIT.defaultKeepsItsFunctionAfterAnOverload` and `defaultCopiedFromTheViewSurvivesContract`.

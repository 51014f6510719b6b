# The view changed the value of a default

**Found by:** an independent test of the PostgreSQL fixes.

**Symptom:** A new-shape insert stored the default `N-1000` as `N-100` in a `varchar(5)` column, where the table raises an error. With a non-ISO `DateStyle`, a `timestamptz` default was stored 7 hours late.

**Cause:** The [copied defaults](postgres-view-defaults.md) were cast explicitly to the column's type, which truncates. A default that differed from its copy also passed through text in the session's formats.

**Fix:** The cast goes to the base type, without domains and modifiers, and the assignment does the rest. The expression is deparsed with lossless formats, and its value is returned in its own type.

**Test:** `ColumnDefaultsIT.defaultThatIsTooLongIsRefused` and `changedDefaultsIgnoreTheOutputFormatsOfTheSession`.

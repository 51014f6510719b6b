# A generated column had another value at the target

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** A comparison of `citext` was true at the source and false at the target. A day that was computed from an instant differed by one.

**Cause.** Each site computes a generated column. The apply worker has an empty `search_path`, where `citext`'s `=` silently becomes that of `text`, and its own time zone.

**Fix.** `plan check` and the `catalog` gate refuse such a function until it pins the setting.

**Test.** `MoveStandbyIT.functionsThatDependOnTheSessionAreRefusedUntilTheyArePinned`.

**Limit.** A function that is declared immutable and reads anything else, such as a table, cannot be recognized in general. `migrate verify` finds its rows.

# A generated column had another value at the target

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** A comparison of `citext` was true at the source and false at the target. A day that was computed from an instant differed by one.

**Cause.** Each site computes a generated column. The apply worker has an empty `search_path`, where `citext`'s `=` silently becomes that of `text`, and its own time zone.

**Fix.** `plan check` and the `catalog` gate refuse such a function until it pins the setting.
They also refuse one that itself calls `current_setting`, or reads the user, the clock, a sequence or a random value. Its column must become an ordinary one.

**Test.** `MoveStandbyIT.functionsThatDependOnTheSessionAreRefusedUntilTheyArePinned` and `generatedColumnThatReadsTheSessionIsRefused`.

**Needless refusals.** An independent test of this fix found two. A parameter that only shares its name with a `citext` domain is now accepted.
A function with `AT TIME ZONE` must still pin `TimeZone`, because its text does not show that every cast has that clause.

Any other falsely immutable function is [found by its rows](postgres-generated-value-differs.md).

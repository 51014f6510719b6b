# A generated column had another value at the target

**Found by** an independent test of the PostgreSQL driver against PostgreSQL's documentation.

**Symptom.** A comparison of `citext` was true at the source and false at the target. A day that was computed from an instant differed by one.

**Cause.** Each site computes a generated column. The apply worker has an empty `search_path`, where `citext`'s `=` silently becomes that of `text`, and its own time zone.

**Fix.** `plan check` and the `catalog` gate refuse such a function until it pins the setting.
They also refuse one that itself calls `current_setting`, or reads the user, the clock, a sequence or a random value. Its column must become an ordinary one.

**Test.** `MoveStandbyIT.functionsThatDependOnTheSessionAreRefusedUntilTheyArePinned` and `generatedColumnThatReadsTheSessionIsRefused`.

**Needless refusals.** An independent test of this fix found two. A parameter that only shares its name with a `citext` domain is now accepted.
A function with `AT TIME ZONE` must still pin `TimeZone`, because its text does not show that every cast has that clause.

**Open.** A function that is declared immutable and reads anything else, such as a table or `bytea_output`, cannot be recognized in general: its body may be dynamic SQL or C. `migrate verify` finds its rows.
Refusing every function that calls a stable one would refuse the usual wrappers of `unaccent` and `array_to_string`, and no subscriber accepts a value for its own generated column.
The test is `MoveKnownIssuesIT.generatedColumnOfAFalselyImmutableFunctionIsEqualAtBothSites`.

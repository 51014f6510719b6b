# A comment made a move refuse a generated column

**Found by** an independent test of the [check of generated columns](postgres-generated-column-depends-on-session.md).

**Symptom.** `plan check` refused a function for `/* does not use now() */`, and another for the literal `'Buy now ('`.

**Cause.** The search removed only `--` comments.

**Fix.** It also removes block comments, and takes neither kind's marker inside a literal for a comment.
It removes literals too, unless the function can run one as SQL. A call that this hides is [found by its rows](postgres-generated-value-differs.md).

**Test.** `MoveStandbyIT.generatedColumnThatReadsTheSessionIsRefused` and `literalThatResemblesAClockCallIsAccepted`.

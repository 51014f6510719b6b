# A comment made a move refuse a generated column

**Found by** an independent test of the [check of generated columns](postgres-generated-column-depends-on-session.md).

**Symptom.** `plan check` refused a function for `/* does not use now() */`, and another for the literal `'Buy now ('`.

**Cause.** The search removed only `--` comments.

**Fix.** It also removes block comments, and takes neither kind's marker inside a literal for a comment.

**Test.** `MoveStandbyIT.generatedColumnThatReadsTheSessionIsRefused`.

**Open.** The literal is still refused (`MoveStandbyIT.literalThatResemblesAClockCallIsAccepted`), until it is split: `'Buy now' || ' ('`.
A literal may be dynamic SQL, so ignoring literals would trade a rare refusal for a different value at the target.

# An empty address in the main job's test

**Problem.** `PostgresAddressSplitIT` failed once, on an overloaded machine, 23 s after its start. A writer read the other shape of a row that it had just written, and found an empty text.
The message named neither the row nor the direction, so this looked like a lost value.

**Wrong guesses.** Direct conversion, refinement and a change to the trigger had all landed that day, and each was suspected. Reading them showed nothing.

**Cause.** The writers start before the migration. A write can commit just before expand adds the columns, and its read can run just after.
That order is likelier than it seems: `ALTER TABLE` waits for the write's lock, and the read then waits for the `ALTER TABLE`. The row is not converted yet, so its new columns are null, as the manual says of expand.
The test joined those nulls to an empty text. The stored address was intact.

**Evidence.** A delay of 300 ms between the write and the read did not reproduce the failure in one run. A writer that waits for the column `street` between the two did at once, with the same message, 16 s after the start.
The failed run's servers were gone, so the match of the message and of the time is all that ties that run to this cause.

**Decision.** The write now returns whether the table had the new columns. The test checks the other shape of every write for which it had, so a write between the columns' creation and the trigger's would fail it too.
After an earlier write it accepts the right value or an empty one, and the final comparison covers that write too. The message now names the row, the revision and the direction.

# A check that read the clock through two functions stopped the copy

**Found by** an independent test of the [fix for time-dependent checks](postgres-time-dependent-check-stops-copy.md).

**Symptom.** With `CHECK (is_valid(due))`, where `is_valid` called a function that called `now()`, the copy failed without end at an expired row.

**Cause.** The search for the clock read only the functions that the constraint itself calls.

**Fix.** It follows calls of user-defined functions, by name, to any depth.

**Test.** `MoveStandbyIT.rowsThatViolateATimeDependentCheckAreCopied`.

**Cost.** Every overload of a name counts. A check that matches needlessly is suspended after an error of the copy and validated again, and the `catalog` gate ignores whether it is validated.

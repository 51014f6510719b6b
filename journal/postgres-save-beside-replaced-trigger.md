# A replaced trigger made the new version's save fail

**Found by:** an independent tester, with Django.

**Symptom:** With `access: table`, a trigger in `replace_dependents` computed the old column. A save of every column then failed with "the write changes both shapes, and they disagree". So did an insert whose computed value the new type rounds.

**Cause:** The triggers that find a statement which assigns both shapes ran after the application's, and took its change for the statement's. A pair of values was also refused if it was only lossy.

**Fix:** Those triggers run first. A lossy pair is accepted until contract begins, as a lossy old-shape write is.

**Test:** `TableAccessSidesIT.saveTakesTheValueThatAReplacedTriggerComputes`.

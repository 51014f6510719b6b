# A generated key lost every entry of the queue

**Found by:** an independent tester.

**Symptom:** With a stored generated column in the primary key, dual-shape opened over a failed row, and no old-shape write was ever split.

**Cause:** A `BEFORE` trigger sees null in a generated column, so each row was queued under a null key. A key that a later `BEFORE` trigger assigns has the same effect.

**Fix:** `plan check` and `migrate start` refuse both, as `late-key`, if the plan translates a column. The `dependents` gate names it before the contract of a migration that has already begun.

**Rejected:** Queueing from an `AFTER` trigger. Every write of every table would pay for a second trigger, and the failure's cause would have to pass between the two.

**Test:** `UnconvertedRowIT.keyThatIsComputedAfterTheTranslationIsRefused`.

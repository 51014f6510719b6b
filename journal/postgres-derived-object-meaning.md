# A derived check depended on the session's time zone

**Found by:** an independent tester.

**Symptom:** After `ended` became a `timestamptz`, the derived `CHECK (started <= ended_at)` refused valid writes from New York.
A unique index `WHERE deleted_on IS NULL` was also derived for a column with a `null_value`, and covered no row.

**Cause:** Every generated conversion counted as keeping the values.

**Rejected:** Deriving no expression after a change of zone. That would lose `WHERE deleted_at IS NULL`, and a check between two converted columns.

**Fix:** After a change of zone, a check must also compile as an index's predicate, which requires it to be immutable. A foreign key needs the same zone at both ends. A `null_value` counts as a change of the values.

**Test:** `DerivedConstraintsIT.objectThatWouldChangeItsMeaningIsNotDerived`.

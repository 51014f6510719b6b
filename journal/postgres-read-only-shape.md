# The new shape was unreadable in expand and after a rollback

**Found by:** a review of the project's documented limits.

**Symptom:** Every statement failed, although an acknowledged write must be readable in both shapes.

**Cause:** The closed view raised an error.

**Fix:** It is read-only, and derives the values of unconverted rows as it reads them.

**Test:** `ShapeNamesIT.newShapeIsReadableBeforeTheConversionAndAfterARollback`.

**Costs and alternatives:** Indexes on the new columns do not serve that view. A row that the plan cannot translate has no value to serve, so reading it still fails (`ShapeKnownIssuesIT.untranslatableWriteInExpandIsReadableInTheNewShape`).
Null would be a wrong answer. Refusing the write would let a faulty plan break the old version, with no rollback to end that. The `conversion` gate keeps the new shape closed to writes while such a row exists.

**Since 0.5.0,** the open case is listed as [a limit that no fix can remove](../docs/guarantees.md#limits-that-no-fix-can-remove), and has no expected-failure test.

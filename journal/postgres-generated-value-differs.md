# A cutover changed the value of a generated column

**Found by** a review of the [check of generated columns](postgres-generated-column-depends-on-session.md).

**Symptom.** A function that was declared `IMMUTABLE` depended on `bytea_output`. A row that was written after the verification had another value at the standby, and the seal drained.

**Cause.** Each site computes the column, and no subscriber accepts a value for it. A search of the function's text misses nested calls, tables, dynamic SQL and C.

**Fix.** If a stored generated column calls a function or operator that is neither built in nor an extension's, a trigger at both sites hashes each written row. The primary's hash follows the row through the stream.
If the standby has no equal one, it invalidates the table's verification in the same transaction. The seal then does not drain, and the new comparison names the row and the remedy.

**Test.** `MoveExpressionsIT.generatedValueThatDiffersAtTheStandbyStopsTheSeal`, which also applies the remedy.

**Rejected.** More rules for `plan check` would still be incomplete. Refusing every such function would refuse the usual wrappers of `unaccent` and `array_to_string`.

**Cost,** for such tables only, on a busy machine. An insert of 100,000 small rows took 2.9-3.9 s instead of 0.29-0.34 s in three runs each, and the stream applied about 9,000 of them per second.
Each row leaves about 120 bytes in `twoshape.row_hashes` until a vacuum. A difference after a cutover holds its rollback until it is repaired.

**Cost.** The trigger adds about 30 µs per row at the primary, and limits the stream to about 10,000 such rows per second.

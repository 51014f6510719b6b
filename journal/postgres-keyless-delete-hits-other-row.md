# The standby deleted another row than the client had

**Found by** an independent test of the PostgreSQL move.

**Symptom.** Of the `citext` values 'FRAGILE' and 'Fragile' in a table without a key, each site kept a different one.

**Cause.** The apply worker changes the first row that is equal by `=`.

**Fix.** `plan check` refuses `citext` and nondeterministic collations in such a table. For other types with inexact equality, such as `numeric`, floats and `jsonb`, a trigger at the standby
looks for an equal but different row after each update or delete. If there is one, the table is compared again before a cutover.

**Test.** `MoveStreamIT.deletionOfAnEqualButDifferentRowStopsTheCutover` and `MoveCatalogIT.planCheckListsWhatReplicationCannotCarry`.

**Rejected.** Refusing all those types: log tables without a key often have them.

**Cost.** One more lookup at the standby for each such change, which is a scan without an index. A table that has diverged must be copied again.

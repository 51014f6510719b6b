# Formats were edited after their release

**Found by** the lead, when it compared the unreleased work with 0.4.0.

**Symptom.** The work had been written as a part of 0.4.0, after that release was made. It added columns to the script of PostgreSQL's format 3, and record components to disk format 4.
A database of 0.4.0 would have counted as current without those columns, and a data directory would have been decoded with fields that it lacks.

**Cause.** No test had data of 0.4.0. `FormatLayoutTest` shows a changed layout, but cannot know which version is released.

**Fix.** `state-3.sql` is as released, and `state-4.sql` has the rest. The control log, a shard's log, checkpoint and manifest, the epoch record and the wire have version 5. The manifest is among them only because a copy's progress contains an epoch.
Four things needed more than a new column:

- Routines with a changed signature are dropped first.
- A scan's checkpoint was valid only with drop counts that format 4 keeps elsewhere, so a running scan starts again. So does the quiet period.
- `twoshape.bypassed_tables` is now replicated. A former primary's row would collide with the copied one and stop that table's copy, so the closed site deletes its rows.
- A table's generated functions carry their format, and no background work uses those of an earlier one.

**Tests.** `Format3UpgradeIT`, `Format3MoveUpgradeIT` and `UpgradeIT` open what 0.4.0 left in each phase. One of them compares the whole upgraded schema with that of a new database.

**A wrong guess.** That comparison first failed in expand and after a rollback, which looked like objects that the upgrade had missed. The new database's own triggers differ there from regenerated ones: the first ones are generated before the stamp exists, and a rollback to baseline replaces only the counter.
The test therefore reaches expand by a rollback.

**On real processes.** The build of 0.4.0 ran a move of 60,000 rows, with four writers behind PgBouncer. It was upgraded once in each phase, in the middle of the copy, and with the old shape disabled. All eight moves finished with equal sites, no failed write, and every one of 66,430 acknowledged rows.
The slowest write during an upgrade took 0.15 to 0.23 s, on a loaded machine. In another run the router of 0.4.0 was left running against the instructions. The cutover then went ahead without it, and its clients got errors.

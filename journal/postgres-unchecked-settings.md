# A collation, a default, a setting and a later trigger were ignored

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** A new column compared case-sensitively. Contract dropped a default set on the view. With `track_counts = off`, `shape-quiet` saw no write. Refinement fired a trigger that was added after the start.

**Cause:** None of them was read.

**Fix:** The collation and the default are carried over. The setting is a blocker. A batch that would fire a trigger fails, and status names the missing privilege.

**Test:** `PlanCheckIT`, `ConversionIT.refinementStopsRatherThanFireATriggerThatWasAddedLater`.

# A rollback during a commit stall left the new shape writable

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** Baseline was active, and new-shape writes were acknowledged.

**Cause:** The rollback's script was planned before the abandoned advance had committed, so it was empty.

**Fix:** A script names the last script that its plan saw, and fails if another has run. A rollback to baseline closes a view that is still writable.

**Test:** `PhaseChangeIT.rollbackThatWasPlannedBeforeAStalledCommitIsPlannedAgain`.

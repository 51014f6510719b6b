# After contract, a straggler wrote to a partition

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** 5 kg was stored as 5 g.

**Cause:** Contract moved only the parent.

**Fix:** It moves the whole partition tree and retires each name. `plan check` refuses names that would collide.

**Test:** `PartitionsIT.contractRefusesAStragglerThatNamesAPartition`.

# A key update skipped refinement

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** The address stayed unparsed.

**Cause:** The queue held the former key.

**Fix:** The trigger queues an unparsed row again when its key changes.

**Test:** `ConversionIT.refinementFollowsAChangedKey`.

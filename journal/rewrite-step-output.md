# A large default made one backfill step produce hundreds of megabytes

**Found by:** an independent test of storage, from the code.

**How it showed:** Under a default of 128 KiB, a step took small rows up to its row limit. It sent all that it derived to the other replicas as patches, and neither a pause nor the standby's lag could stop it meanwhile.

**Cause:** The step's limit of 16 MiB counted the source rows only.

**Fix:** Each row counts with the larger of its two sizes.

**Test:** `ShardStorageTest.stepEndsOnceALargeDefaultHasProducedItsBytes`.

# Attached and subscribed rows were never translated

**Found by:** an independent test of the PostgreSQL schema change.

**Symptom:** They read as null in the new shape, and `--accept-loss` deleted their values.

**Cause:** Neither fires the trigger, and the scan ran once per attempt.

**Fix:** A subscription is refused. `ShapeMaintainer` queues a new partition's rows, and the view fails on an unconverted one. Contract checks this again under the table's lock, whatever its options.

**Test:** `PartitionsIT.attachedRowsAreConvertedEvenAfterContractHasCommitted`, `PlanCheckIT.subscriptionOfTheApplicationIsNamed`.

**Costs and alternatives:** The view of a partitioned table reads the origin, so it gets no index-only scan. A check constraint was rejected: `LIKE ... INCLUDING ALL` copies it, so staging tables could not be loaded.

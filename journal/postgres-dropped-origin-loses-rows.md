# A cutover lost rows whose replication origin had been dropped

**Found by** an independent test of the fixes to the PostgreSQL move.

**Symptom.** A loader created an origin, wrote under it and dropped it, between two inspections or while no control leader ran. Every gate stayed open, and the target lacked those rows.

**Cause.** `origin = none` filters them from the stream, and only an origin that still existed invalidated the verification.

**Fix.** Two traces outlast the origin. The fence trigger sets a sequence, which is part of each table's fingerprint, whenever a statement runs while such an origin exists.
That misses a session without triggers, and an origin that is chosen after the write. So the inspection and the seal also read the server's count of deleted origins.
That count lags while the dropping session lives, but the seal reads it after it has ended the sessions.

**Test.** In `MoveSealIT`, `originThatNoInspectionSawInvalidatesTheVerification` and `originThatNoTriggerSawStopsTheSeal`.

**Rejected.** `origin = any` toward the standby would carry the rows. But both subscriptions would have to change inside the write pause, or the new primary's writes would return to it.

**Cost.** Dropping any subscription on the primary's server, also in another database, repeats the comparison of every table.

# A command after a pause waited for the paused work

**Found by:** independent tests of the core, of the operator's commands and of PostgreSQL. The last audit had hung on it too.

**How it showed:** After `migrate pause`, contract waited without end for the verification of a restarted replica, or on PostgreSQL for the count of lossy rows. A rollback waited for the backfill of an amendment, or for an unfinished `migrate verify`.

**Cause:** The pause exempted a later command, but not the work that opens its gates.

**Fix:** The work order is not paused while such a command has waited 0.5 s at `backfill`, `verification`, `lossless` or a gate of the driver. A later `migrate verify` is exempt too. A purge deletes data, so it stays paused, and a command that needs it is refused with the remedy.

**Tests:** `PausedWorkTest`.

**Rejected:** opening the gate of the rollback, since an amendment erases a stored mismatch. Refusing every such command would break the documented rule that it runs.
Without the 0.5 s, the round trip of the loss fence would let a site copy start during every paused contract.

**Cost:** `pause` followed by `advance --to read-flip` now runs the backfill. A second `pause` stops both. The control log has format 3.

# Old snapshots on a replica without feedback

## Problem

A replica's transaction from before the conversion, which first read the table after contract, got null in the new columns
(`postgres-replica-snapshot-reads-null.md`). Without `hot_standby_feedback` the primary knows nothing of that snapshot, so the gate could not wait for it.

## Options

| Option | Result |
| --- | --- |
| Keep the view's condition after contract | Not built. It covers neither a read of the table, which has the final names, nor the time after cleanup |
| Wait for a fixed time | No time is long enough |
| **Make the replica end the snapshot** | Chosen |

A replica must cancel each snapshot that is older than a freeze or a prune, or delay its replay. Either way, no such snapshot sees a contract that follows
in the WAL. Every epoch writes the control row, so the gate runs `VACUUM (FREEZE)` on that table, and opens once its `relfrozenxid` has passed the
installation of the writable view. A replica with feedback holds that value back, so one test covers both kinds.

An old snapshot on the primary holds it back too. At first the gate therefore waited only if the server had a sender, a physical slot or `archive_mode`.
That [missed a disconnected replica](postgres-disconnected-replica-reads-null.md).

The freeze can cancel a replica's query as any vacuum can. It runs only until it has succeeded once.

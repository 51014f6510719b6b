# A control log from a backup reused an epoch number

**Found by:** an independent test of the operator's tools.

**How it showed:** Only the control nodes were restored, at epoch 3, while the shards had epoch 4. A rollback committed another epoch 4 and reported it active, but the shards still accepted the shape that it closes.

**Cause:** An acknowledgement was compared by number, and a number above the log's was ignored.

**Fix:** Each report carries the number and a digest of the newest epoch among the node's shards. If the log lacks that epoch, the `control-log` gate closes every step and status names the remedy. If a rollback commits before the first report, the digest keeps it from becoming active. Status also names primary shards that were restored from before a cutover.

**Tests:** `RestoredDisksTest`.

**Rejected:** adopting the shards' epoch. The log also holds the migration's scope, the work ids and the membership, which no shard has. A checksum of the encoded epoch would depend on map order and on the format version.

**Cost:** 5 bytes or more per report.

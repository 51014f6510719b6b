# A restored shard's purge met rows that the contract's gates had refused

**Found by** an independent test of the fix for [skipped purges](restored-primary-skips-purge.md).

**Symptom.** A row on which an amendment failed, and a lossy row, were corrected after a backup. After the contract, the store nodes were restored.
The failed row kept its dropped column, which failed the verification of another table's migration. The lossy row lost its old value without `--accept-loss`.

**Cause.** The gates had checked the corrected rows. A rewrite skips a record whose translation fails, and nothing reports that for a shard's own purge.

**Fix.** After contract, a rewrite stores the values of the earlier plan that reads already get, as a write does, and removes the retired cells.

**Not fixed.** The old values of such rows are then only in the backup. A refusal to serve was considered, but not built. No epoch records `--accept-loss`, and a shard's count of lossy rows
is the replaced plan's until an amendment has been verified. So it would also stop shards that lose nothing unaccepted, until every node is restored.

**Tests.** `ProblemRowsTest.restoredShardPurgesARowThatOnlyAnEarlierPlanTranslates`. `restoredShardKeepsALossyValueThatNoContractHasAccepted` is the expected failure.

## The old values are now kept

The contract's epoch records `--accept-loss` in `Table.acceptedLoss`. A contract of an earlier release counts as not accepted, since keeping is the safe guess.

A shard knows whether the gates saw its present rows: it then holds the loss fence, with no lossy and no failed row. Any other shard that meets a contract without `--accept-loss` logs a purge that inspects each row.
That purge moves the old values of a lossy or failed operation into the record's header (`KeptValues`), where every later write, backfill and purge copies them. An ordinary contract still purges by deleting files.
The leader decides, and logs the decision with the epoch, so replicas agree on log entries of earlier releases.

| Option | Why not |
| --- | --- |
| Refuse to serve | One row would stop a whole shard, and the shard's count is unreliable after an amendment |
| Leave the old cells in the record | They belong to no shape once the migration has ended. The next write drops them, and they fail each later verification |
| Inspect every row in every purge | An ordinary purge would become a scan of the table |
| Drop the kept values on any write | An application's save of the whole row would lose them silently |
| **Keep them in the header until a patch names their new columns** | Chosen; the others were rejected by reasoning |

`migrate rows --lossy` prints the values, and each replica logs their count. `migrate status` does not show them: an exact count would need a replicated scan result and a difference in each later write.

**Tests.** `restoredShardKeepsALossyValueThatNoContractHasAccepted` now passes. `restoredShardListsAKeptValueUntilAPatchReplacesIt` covers both flags, with a finished and a running purge.
`checkedContractNeedsNoScanForLossyRows` and `KeptValuesTest` cover the ordinary contract and later migrations.

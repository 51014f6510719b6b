# One scan stopped two of a shard's three nodes

Found by independent tests of storage and of the clients.

## How it showed

With a default of 9 KB that backfill had not stored yet, a page of 2,000 rows had 18 MB. Sending it threw on the leader's event loop, and the retry stopped the next leader.

## Cause

`PageScan` counted stored bytes.

## Fix

It counts the rows that it returns. A single row that no message can carry gets `TOO_LARGE`, in a get too.

## Test

`PageScanTest`.

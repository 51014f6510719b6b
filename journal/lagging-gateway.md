# A lagging gateway refused a valid write

Found by an independent test of the Java client and the HTTP API.

## How it showed

A node that had missed the creation of a table answered 400 to `{"price": 5}` for a double column. The `Idempotency-Key` kept that answer at every node.

## Cause

The gateway parsed the body with shapes older than the request's epoch, and the shard logged the refusal.

## Fix

The gateway waits up to a second for the epoch, and then answers 503 `EPOCH_AHEAD` without sending the write. It also asks other store nodes, so one that is cut off from the control log still serves writes.

## Test

`RowRequestTest`.

# Blocked callbacks stopped all futures

Found by an independent test of the Java client and the HTTP API.

## How it showed

1,000 calls of `put(...).thenApply(r -> get(...).join())` never completed, and neither did the timeouts of other calls.

## Cause

All 256 callback threads waited for completions that were queued behind them.

## Fix

While the queue has not advanced for 10 ms, the limit grows by 256. At 4,096 threads, new asynchronous calls get `OVERLOADED`, which bounds the growth.

## Test

`CallbackExecutorTest`.

## Alternatives and cost

Completing the future inside `join` would miss `allOf`, latches and locks.

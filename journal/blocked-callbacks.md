# Blocked callbacks stopped all futures

Found by an independent test of the Java client and the HTTP API.

## How it showed

1,000 calls of `put(...).thenApply(r -> get(...).join())` never completed, and neither did the timeouts of other calls.

## Cause

All 256 callback threads waited for completions that were queued behind them.

## Fix

While the queue has not advanced for 10 ms, the limit doubles; from 1,024 threads on, only after 1 s. At 4,096 threads, new asynchronous calls get `OVERLOADED`, which bounds the growth.

## Test

`CallbackExecutorTest`.

## Alternatives and cost

Completing the future inside `join` would miss `allOf`, latches and locks.

The first fix grew after every 10 ms stall. An independent test of it showed that callbacks waiting for an application's pool then started 6,500 threads, and 40% of the calls got `OVERLOADED`.

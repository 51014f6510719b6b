# `cancel` on a stage returned true for an applied write

Found by an independent test of the Java client and the HTTP API.

## How it showed

110 of 1,000 cancellations of `put(...).thenApply(f)` returned true although the row held the write.

## Cause

Once the write's own future was complete, `CallFuture.cancel` skipped the check of its outcome.

## Fix

Every incomplete stage checks the outcome.

## Test

`TwoshapeClientTest.doesNotCancelAStageOfAnAppliedWrite`.

## Alternatives and cost

A stage of an applied write can no longer be cancelled. `complete` and `orTimeout` still end it.

# A timed-out write overwrote another client's later write

Found by a review of the project's own records.

## How it showed

An attempt waited in a paused leader's socket, and applied after its call had timed out and another client had written the row.

## Cause

A request had no deadline.

## Fix

Each reply carries the node's monotonic clock. The client converts its call's deadline to that clock, early by the reply's transit time, and the leader refuses a new write past it.
The refusal is retryable and carries a new reading, so a wrong conversion costs one retry. No wall clock is involved.

## Test

`DelayedWriteScheduleTest`.

## Alternatives and cost

A write that is cancelled or interrupted can still apply until its timeout, and a client's first request to a node has no deadline. The first is an expected failure in that test.
It has no fix while `cancel` returns at once: the leader cannot know of a cancellation that has not reached it.

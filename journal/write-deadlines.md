# A timed-out write overwrote another client's later write

Found by a review of the project's own records.

## How it showed

An attempt waited in a paused leader's socket, and applied after its call had timed out and another client had written the row.

## Cause

A request had no deadline.

## Fix

Each reply carries the node's monotonic clock. The client converts its call's deadline to that clock, early by the reply's transit time, and the leader refuses a new write past it.
The refusal is retryable and carries a new reading, so a wrong conversion costs one retry. 
A client's first request to a node has no reading, and nor has the first after a disconnect, since a reboot resets that clock. It carries the deadline on the wall clock instead.

## Test

`DelayedWriteScheduleTest`.

## Alternatives and cost

Refusing each first request with a reading would need no wall clock. It was rejected: it adds a round trip, also inside a cutover, and reorders a new client's pipelined writes.

A write that is cancelled or interrupted can still apply until its timeout, which is an expected failure in that test. No fix can exist while `cancel`, `orTimeout` and an interrupt return at once:
the attempt may be anywhere in the network, and a leader that has not heard of the cancellation cannot tell it from a write that is still awaited. The caller is told that the outcome is unknown.

# Abandoned writes: resume by request id, abort before a later write

## Problem

Small programs with ordinary habits showed three faults in 0.1.0:

- `cancel` returned true while the write was still retried. It applied seconds later, over a newer write.
- After `OutcomeUnknownException`, the manual said to repeat a conditional write. The repeat's version mismatch
  was caused by the first write, so the caller read again and incremented twice.
- Futures completed on the event loop. One callback that blocked for 14 s delayed another thread's read by 13.8 s.

## The conflict

A timed-out write used to complete its sequence. The session's next write then raised `completedBelow`, which
refused a delayed attempt, but only if no lower sequence was open. It also deleted the first answer, which a
resumption needs.

| Option | Drawback |
| --- | --- |
| Keep completing the sequence | Any other thread's write to the shard makes the outcome unknowable. |
| Leave the sequence open, and nothing else | A delayed attempt overwrites the client's own later write. |
| Abort each abandoned write at once | Each timeout adds a log entry to a shard that is probably overloaded, and a resumption could never apply the write. |
| Carry the abandoned ids in the later write | Thousands of ids for one hot row do not fit in a request. |
| Leave it open, and abort it before a later write to the same row (chosen) | That write takes one more round trip. |

Only the last was built. A session with an open sequence makes the shard keep every later answer, so new writes
start another session, which is free.

## A wrong guess

The first version learned a write's fate only from the abort. With a timeout between one and two round trips, each
write then spent its time on the previous write's abort, was sent, timed out, and blocked the next one, for ever.
The client now keeps waiting for the abandoned attempt's own reply
(`CancellationTest.recoversIfTheCallerWaitsForLessThanAnAbortAndAWrite`, which failed before).

## Results

50 threads wrote rising values with a 100 ms timeout and `cancel`, while store nodes were paused six times for 1.5 s.
One run each, counting reads that found an older value than an acknowledged one:

| | 0.1.0 | Now |
| --- | --- | --- |
| One client | 0, after 233 cancellations | 0, after 362 |
| Consecutive writes alternate between two clients | 53, after 246 | 13, after 289 |

One client cannot recall an attempt that is already in a paused leader's socket, and the other does not know of it.
`cancel` returns false for those, and the future fails with `OutcomeUnknownException`.

## Callbacks

A fixed pool stalls once as many callbacks block as it has threads. A cached pool wakes or creates a thread for each
reply of a burst. `CallbackExecutor` has one queue, and starts one worker at a time while it is not empty.
Asynchronous reads, 256 outstanding, in three alternating runs on a busy shared machine:

| | Reads/s | Client CPU per read | Peak threads |
| --- | --- | --- | --- |
| On the event loop (0.1.0) | 130,000; 96,000; 86,000 | 7.5; 9.7; 11.5 µs | 7 |
| `CallbackExecutor` | 104,000; 101,000; 91,000 | 10.6; 9.4; 12.3 µs | 15-16 |

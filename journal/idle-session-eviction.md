# A new write got an unknown outcome

Found by an independent test of the Java client and the HTTP API.

## How it showed

A Java client was idle on a shard during 70,000 keyed HTTP writes. Its next put threw an `OutcomeUnknownException` that was not resumable.

## Cause

The client reused a session for up to a minute of idleness, but each keyed write is a session, and 40,000 of them can evict it.

## Fix

The client starts a new session after 2 s of idleness. An eviction within that time needs 20,000 keyed writes per second on one shard.

## Test

`OutcomeTest.renewsASessionBeforeKeyedWritesCanEvictIt`.

## Alternatives and cost

Repeating the write in a new session is [unsafe](client-sessions.md). Clients that write rarely now create more sessions: at worst 400 clients create 200 per second and shard, and a write stays resumable for about three minutes (calculated). Such clients also use up the quota of future sessions sooner if their clocks are fast.

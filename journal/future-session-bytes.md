# One fast clock stopped a shard's keyed writes

Found by an independent test of the Java client and the HTTP API.

## How it showed

After 4,000 invalid writes with keys an hour ahead, the next eviction made every new key get 504.

## Cause

The quota counted future sessions, but one with a refusal takes up to 15 times the usual size. Together they exceeded the 30% of the table that eviction can pass over. So did a few sessions with thousands of open writes.

## Fix

The quota also limits their bytes, committed or not, to a fifth of the table.

## Test

`RequestGateTest.longRefusalsFromTheFutureExpireNoOtherSession`.

## Alternatives and cost

It remains that the watermark moves ahead if most of a site's clocks and the callers' are fast together (`ClockSkewScheduleTest`, an expected failure).
The site cannot tell that from a correct time, must evict to stay bounded, and [cannot lower the watermark](client-sessions.md) afterwards. Sampling the other site's clocks too would narrow it; that was not built.

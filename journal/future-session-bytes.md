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

The watermark still moved ahead if a whole site's clocks and the callers' jumped together, as they do with a bad time server. `MedianClock` now also samples three nodes of the other site,
and exceeds no offset from the monotonic clock that both sites have not reached (`ClockSkewScheduleTest.correctedClocksOfAWholeSiteExpireNoNewSession`).
The first version took the middle of both medians and its previous value. An independent test of the fix showed that a slow standby then kept a corrected primary slow (`correctionIsFollowedWhileTheOtherSiteStaysSlow`).
The lower of the two medians was rejected, since a slow standby would then limit the primary's keys. The cost: while the site is fast, its fast callers are held to the quota.

It remains if both sites jump, the other is silent, or a leader starts after the jump (an expected failure in that test). Nothing then distinguishes the wrong time from a correct one.
A shard must evict to stay bounded, and [cannot lower the watermark](client-sessions.md) afterwards, so no fix exists that applies each key once.

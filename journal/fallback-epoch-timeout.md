# A client kept sending to a site that was switched off

Found by an independent test of the Java client and the HTTP API.

## How it showed

After one slow phase change, a client or gateway thread failed every call to one shard once the old site was off.

## Cause

It had fallen back to the lagging shard's epoch, which only a reply from that epoch's primary site could end.
Reading the code showed a second cause: with rare calls and timeouts under 150 ms, no leader search lasted long enough to ask the other site.

## Fix

A fallback ends once it is a second old and its leader is unresponsive. A call that times out at a silent node also asks a random node for the epoch and the map.

## Test

`EpochRoutingTest.leavesAFallbackEpochWhoseSiteIsSwitchedOff` and `findsTheNewPrimaryWithRareCallsAndShortTimeouts`.

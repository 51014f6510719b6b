# A slow scan page timed out

Found by an independent search for bugs with a shared cause.

## How it showed

`migrate rows --failed` ended with `UNAVAILABLE` under a CEL expression of 6,400 iterations.

## Cause

A page examined up to 20,000 rows however long each took, and its retries filled the four scan slots.

## Fix

A page ends after 250 ms, with at least one row examined. That is below the 400 ms after which a client may repeat a request.

## Test

`PageScanTest.endsASlowPageAfterAtLeastOneRow`.

# `Row.encode()` skipped validation

Found by an independent test of the Java client and the HTTP API.

## How it showed

Text with an unpaired surrogate was acknowledged, and read back with `?`. An encoded row of 300 columns closed the shared connection on each retry.

## Cause

The client validated only rows that were not yet encoded, and `Row.encode` validated nothing.

## Fix

The validation moved into `Row.encode`.

## Test

`TwoshapeClientTest.encodingARowValidatesIt`.

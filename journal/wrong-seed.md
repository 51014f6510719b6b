# One wrong seed failed `connect`

Found by an independent test of the clients.

## How it showed

With an HTTP port among seven seeds, 3 of 40 calls of `connect` threw `TOO_LARGE`.

## Cause

The first refusal by any seed ended the call.

## Fix

A refusal is reported once every seed has disconnected, or at the timeout.

## Test

`TwoshapeClientTest.connectsAlthoughASeedRefusesIt`.

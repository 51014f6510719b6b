# A reset connection released the memory that its request still held

Found by an independent test of the Java client and the HTTP API.

## How it showed

While a site was paused, 40 callers sent rows of 250 KB and reset their connections after 200 ms. The gateway ran out of heap within 8 s.

## Cause

The close released the body's reservation and the connection permit, but the router kept the request for up to 10 s.

## Fix

Both are kept until the request is answered. The permit bounds small requests, which need no reservation. A scan also reserves the rows that it holds while it waits for the next shard, or returns a shorter page.

## Test

`HttpMemoryTest.aResetRequestKeepsItsReservationUntilItsAnswer`.

## Alternatives and cost

Cancelling the call would make each such write block the next one to its row. Callers that reset during an outage can now use up the 4,096 connections for 10 s, as those that close normally already could.

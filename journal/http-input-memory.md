# HTTP input without a token exhausted the heap

Found by an independent test of the Java client and the HTTP API.

## How it showed

400 connections that each sent 4,000 requests for `/healthz` and read nothing stopped a node of 512 MiB. 4,000 connections stopped one of 4 GiB.

## Cause

The decoder turned each 64 KiB read into about 2,600 request objects, which no budget covered. Incomplete headers had the same defect: 8 KiB of short lines retained 230 KB.
Each connection could also queue 64 KiB of responses.

## Fix

`RequestFramer` passes one request at a time to the decoder, once the previous response has been written. It reads 2 KiB at a time outside a body, so a pipeline waits in the socket.
Headers, undecoded bytes and incomplete TLS records are charged to a shared budget, and a connection that needs more than 4 KiB of a full budget is closed.
An unknown `Expect` header is now ignored: after its 417, the body was served as further requests.

## Test

`HttpMemoryTest` (200 connections retained 264 MB and 47 MB before, and now under 8 MiB) and `HttpServerTest.servesAPipelineHoweverItIsSegmented`.

## Alternatives and cost

Closing every long pipeline breaks the promise that each pipelined request is answered. A connection limit scaled to memory would allow only about 768 at 512 MiB.
Each request is copied twice more; the effect on throughput was not measured.

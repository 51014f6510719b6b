# Concurrent batches exhausted direct memory

Found by an independent test of the Java client and the HTTP API.

## How it showed

150 clients with one batch of 930 KB each stopped store nodes of 512 MiB, in one run two of three.

## Cause

Each connection kept its incomplete frame in direct memory, and only complete frames were charged to a quota. Output had the same defect: an empty queue accepted a frame of any size.

## Fix

`ClientFrameReader` reserves a large frame's length from an `InputBudget` before it reads on, and collects the frame on the heap. Other connections wait in turn.
While the budget is full, reads take 2 KiB. A client that pauses inside a frame for 2 s while others wait is disconnected. A reply counts toward its queue's share before it is queued.

## Test

`BoundedMemoryIT.largeBatchesOfManyClientsCauseOnlyRetryableFailures` and `ClientFrameReaderTest`.

## Alternatives and cost

Each connection can still hold one small read and, with TLS, two records. Only the limit of 20,000 connections bounds their total.

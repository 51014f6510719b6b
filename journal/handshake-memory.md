# Incomplete TLS handshakes exhausted direct memory

Found by a search for other cases of the [HTTP input bug](http-input-memory.md).

## How it showed

4,000 connections to the binary port, each with 16 KB of a TLS record and no token, made a node of 512 MiB throw `OutOfMemoryError` and stop answering.

## Cause

Only the limit of 20,000 connections bounded their buffers.

## Fix

`Acceptor` limits the handshakes in progress, to 384 with TLS at 512 MiB, and closes the oldest.

## Test

`AcceptorTest`.

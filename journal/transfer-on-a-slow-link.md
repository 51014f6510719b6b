# On a slow link, a site copy restarted without progress

**Found by:** an independent test of the core.

**How it showed:** With full session tables and a link of 6 Mbit/s, 211 attempts failed in 180 s, and no shard was copied.

**Cause:** A header or a chunk was one message, and polls queued behind it. If it took over 5 s, both ends took the other for dead, and the retry queued behind the unsent bytes.

**Fix:** A payload travels in fragments of 32 KiB. Each names the sender's running transfers, whose timeouts it resets at the receiver, and the receiver answers with a keep-alive per tick. A sender that times out also cancels: a receiver that was paused used to refuse 18 further headers, until its own timeout.

**Tests:** `FileTransferTest`, and `RebuildScheduleTest` for the cancellation.

**Rejected:** a timeout that grows with the queued bytes. A dead receiver would hold the node's copy permits for minutes.

**Cost:** one more copy of each byte at the receiver, which was not measured. A connection still needs 32 KiB per 5 s.

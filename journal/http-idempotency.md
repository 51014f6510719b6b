# Exactly-once retries over HTTP

An HTTP caller has no session, and may retry through another node. The shard's deduplication table is
bounded, so it must tell a new key from a forgotten one.

| Option | Problem |
| --- | --- |
| Any string as the key | A forgotten key looks new, and the retry applies twice. |
| Register a session first | A round trip and a commit per shard, and state that a curl user must carry. |
| A version 7 UUID (chosen) | Callers need a generator, so the API offers one. |

The UUID's timestamp becomes the session's creation time, which shards compare with their eviction watermark.

The first version took the session's nonce from the UUID alone. A key reused by mistake for another write
would then have been acknowledged without being applied. The nonce now hashes the key with the parsed
request, less its epoch. Refusing the reuse would be friendlier, but needs the hash in replicated state, and
could not notice reuse on another shard.

HTTP threads are clients of the cluster, each with its own connections, so JSON never runs on the node's
loop. On a busy machine two threads served 44,500 reads/s at 90% CPU each, about half of it in the kernel
and with no hot method. The default is therefore four.

## A retry after contract was refused

On a real cluster, a PUT with an `Idempotency-Key` applied, its shape was contracted, and the retry got 400, "already used for a
different write". The gateway parses a body of a retired shape untyped, so the columns differed, and the shard's fingerprint of the write
covered them. The fingerprint now omits the columns. The gateway's session id already depends on the body, and the Java client never
reuses a sequence number. `MigrationIT` retries such a write after contract.

package io.twoshape.protocol;

/**
 * Identifies a client's writes to one shard.
 *
 * <p>A shard remembers the highest {@code createdMillis} among the sessions that it has evicted. An
 * unknown session above that watermark is provably new; any other is treated as expired. A wrong
 * clock can therefore get a write refused, but never applied twice.
 */
public record SessionId(long createdMillis, long nonce) {}

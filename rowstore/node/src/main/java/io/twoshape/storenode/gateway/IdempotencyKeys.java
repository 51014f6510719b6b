package io.twoshape.storenode.gateway;

import io.twoshape.core.codec.ByteWriter;
import io.twoshape.protocol.SessionId;
import io.twoshape.server.http.HttpExchange;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Maps an {@code Idempotency-Key} to a client session with one write. The key is a UUIDv7 because
 * its timestamp lets a shard tell a new key from one that it has forgotten; see {@link SessionId}.
 */
final class IdempotencyKeys {
  private static final Pattern UUID_V7 =
      Pattern.compile(
          "\\p{XDigit}{8}-\\p{XDigit}{4}-7\\p{XDigit}{3}-\\p{XDigit}{4}-\\p{XDigit}{12}");
  private static final int TIMESTAMP_SHIFT = 16;
  private static final long VERSION_BITS = 0x7000;
  private static final long HIGH_RANDOM_MASK = 0x0fff;

  private IdempotencyKeys() {}

  static String generateKey(long nowMillis) {
    UUID random = UUID.randomUUID();
    return new UUID(
            (nowMillis << TIMESTAMP_SHIFT)
                | VERSION_BITS
                | (random.getMostSignificantBits() & HIGH_RANDOM_MASK),
            random.getLeastSignificantBits())
        .toString();
  }

  /**
   * Returns the session of {@code key}. It also depends on {@code write}, the request without its
   * epoch: otherwise a key reused by mistake would acknowledge a write that was never applied.
   */
  static SessionId deriveSession(String key, byte[] write) {
    if (!UUID_V7.matcher(key).matches()) {
      throw HttpExchange.createBadRequest(
          "Idempotency-Key must be a version 7 UUID; POST /v1/idempotency-keys returns one");
    }
    UUID uuid = UUID.fromString(key);
    ByteWriter identity = new ByteWriter();
    identity.writeString(uuid.toString());
    identity.writeBytes(write);
    UUID digest = UUID.nameUUIDFromBytes(identity.toByteArray());
    return new SessionId(
        uuid.getMostSignificantBits() >>> TIMESTAMP_SHIFT,
        digest.getMostSignificantBits() ^ digest.getLeastSignificantBits());
  }
}

package io.twoshape.store.serving;

import io.twoshape.protocol.SessionId;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import java.time.Duration;
import java.util.Comparator;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits the sessions that are dated ahead of the site's median clock, so that eviction can pass
 * over them. Evicting one would expire every new session until its date
 * (journal/client-sessions.md).
 */
final class FutureSessionQuota {
  /** The skew that needs no quota: far below the time for which a shard keeps a session. */
  private static final Duration TOLERATED_SKEW = Duration.ofSeconds(5);

  /** Bounds the time for which one session occupies the quota. */
  private static final Duration SKEW_MAX = Duration.ofDays(1);

  /** A session with one write takes 64 bytes, or about 256 with a refusal. */
  private static final int TABLE_BYTES_PER_SESSION = 1024;

  private static final int SESSION_COUNT_MIN = 8;

  private final ShardContext shard;
  private final MedianClock clock;
  private final int sessionCountMax;

  /** Null until a session is dated ahead, so that a new leader need not scan the table. */
  private @Nullable TreeSet<SessionId> futureSessions;

  FutureSessionQuota(ShardContext shard, StoreSettings settings, MedianClock clock) {
    this.shard = shard;
    this.clock = clock;
    sessionCountMax =
        Math.max(SESSION_COUNT_MIN, settings.sessionBytesMax() / TABLE_BYTES_PER_SESSION);
  }

  /** Returns whether {@code session} may write, and counts it if it is dated ahead. */
  boolean tryAdmit(SessionId session) {
    // Clients must date their sessions after the watermark, even if this node's clock is behind it.
    long nowMillis = Math.max(clock.getTimeMillis(), shard.state().getSessions().getWatermark());
    long toleratedMillis = nowMillis + TOLERATED_SKEW.toMillis();
    if (session.createdMillis() <= toleratedMillis) {
      return true;
    }
    if (session.createdMillis() > nowMillis + SKEW_MAX.toMillis()) {
      return false;
    }
    Set<SessionId> admitted = getSessionsAfter(toleratedMillis);
    return admitted.contains(session)
        || (admitted.size() < sessionCountMax && admitted.add(session));
  }

  private Set<SessionId> getSessionsAfter(long timeMillis) {
    if (futureSessions == null) {
      futureSessions =
          new TreeSet<>(
              Comparator.comparingLong(SessionId::createdMillis)
                  .thenComparingLong(SessionId::nonce));
      futureSessions.addAll(shard.state().getSessions().listSessionsCreatedAfter(timeMillis));
    }
    futureSessions.headSet(new SessionId(timeMillis, Long.MAX_VALUE), true).clear();
    return futureSessions;
  }
}

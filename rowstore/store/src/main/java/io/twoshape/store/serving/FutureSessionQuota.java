package io.twoshape.store.serving;

import io.twoshape.protocol.Result;
import io.twoshape.protocol.SessionId;
import io.twoshape.store.shard.MedianClock;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.shard.StoreSettings;
import io.twoshape.store.state.SessionTable;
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

  /** A session with one applied write takes 64 bytes. */
  private static final int TABLE_BYTES_PER_SESSION = 1024;

  private static final int SESSION_COUNT_MIN = 8;
  private static final int BYTES_MIN = 1600;

  private final ShardContext shard;
  private final MedianClock clock;
  private final int sessionCountMax;
  private final long bytesMax;

  /** An upper bound on the size of the committed sessions in {@link #futureSessions}. */
  private long committedBytes;

  private long uncommittedBytes;

  /** Null until a session is dated ahead, so that a new leader need not scan the table. */
  private @Nullable TreeSet<SessionId> futureSessions;

  FutureSessionQuota(ShardContext shard, StoreSettings settings, MedianClock clock) {
    this.shard = shard;
    this.clock = clock;
    sessionCountMax =
        Math.max(SESSION_COUNT_MIN, settings.sessionBytesMax() / TABLE_BYTES_PER_SESSION);
    // Eviction can pass over three tenths of the table.
    bytesMax = Math.max(BYTES_MIN, settings.sessionBytesMax() / 5);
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
    return hasCapacity(admitted)
        && (admitted.contains(session)
            || (admitted.size() < sessionCountMax && admitted.add(session)));
  }

  /** Counts the answer to an admitted write, and returns the argument for {@link #commitBytes}. */
  int reserveBytes(SessionId session, Result result) {
    int byteCount =
        futureSessions != null && futureSessions.contains(session)
            ? SessionTable.estimateGrowthBytes(result)
            : 0;
    uncommittedBytes += byteCount;
    return byteCount;
  }

  void commitBytes(int byteCount) {
    uncommittedBytes -= byteCount;
    committedBytes += byteCount;
  }

  private boolean hasCapacity(Set<SessionId> sessions) {
    if (committedBytes + uncommittedBytes >= bytesMax) {
      measureSessions(sessions);
    }
    return committedBytes + uncommittedBytes < bytesMax;
  }

  private void measureSessions(Set<SessionId> sessions) {
    committedBytes =
        sessions.stream().mapToLong(shard.state().getSessions()::estimateSessionBytes).sum();
  }

  private Set<SessionId> getSessionsAfter(long timeMillis) {
    if (futureSessions == null) {
      futureSessions =
          new TreeSet<>(
              Comparator.comparingLong(SessionId::createdMillis)
                  .thenComparingLong(SessionId::nonce));
      futureSessions.addAll(shard.state().getSessions().listSessionsCreatedAfter(timeMillis));
      measureSessions(futureSessions);
    }
    futureSessions.headSet(new SessionId(timeMillis, Long.MAX_VALUE), true).clear();
    return futureSessions;
  }
}

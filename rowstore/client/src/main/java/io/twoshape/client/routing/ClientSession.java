package io.twoshape.client.routing;

import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.SessionId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Numbers a client's writes to one shard, and tracks which of them it may still retry. */
final class ClientSession {
  /**
   * Below the time in which keyed HTTP writes, each a session, can evict an idle one. A write in an
   * evicted session has an unknown outcome.
   */
  private static final long IDLE_NANOS_MAX = TimeUnit.SECONDS.toNanos(2);

  private final SessionId id;
  private final @Nullable SessionId alias;
  private final Set<Long> completedOutOfOrder = new HashSet<>();
  private long nextSequence = 1;
  private long completedBelow = 1;
  private long lastUsedNanos;
  private boolean expired;

  ClientSession(SessionId id, @Nullable SessionId alias, long nowNanos) {
    this.alias = alias;
    this.id = id;
    lastUsedNanos = nowNanos;
  }

  /**
   * Returns whether a new write may join. Writes that have joined stay in this session regardless.
   */
  boolean isUsable(long nowNanos) {
    return !expired
        && nowNanos - lastUsedNanos < IDLE_NANOS_MAX
        && nextSequence - completedBelow < Limits.SESSION_WINDOW_MAX;
  }

  long allocateSequence() {
    return nextSequence++;
  }

  Operation.Write createWrite(long sequence, List<Mutation> mutations) {
    return new Operation.Write(id, sequence, completedBelow, mutations, false, alias);
  }

  void completeSequence(long sequence) {
    if (sequence != completedBelow) {
      completedOutOfOrder.add(sequence);
      return;
    }
    do {
      completedBelow++;
    } while (completedBelow < nextSequence && completedOutOfOrder.remove(completedBelow));
  }

  /** Records a committed write. Attempts that the shard never logged do not postpone eviction. */
  void markUsed(long nowNanos) {
    lastUsedNanos = nowNanos;
  }

  void markExpired() {
    expired = true;
  }
}

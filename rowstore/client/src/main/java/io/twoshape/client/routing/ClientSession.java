package io.twoshape.client.routing;

import io.twoshape.core.row.Limits;
import io.twoshape.core.row.Mutation;
import io.twoshape.protocol.Operation;
import io.twoshape.protocol.SessionId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Numbers a client's writes to one shard, and tracks which of them it may still retry. */
final class ClientSession {
  /**
   * Far below the time after which a shard evicts a session, so a new write rarely meets an expired
   * one.
   */
  private static final long IDLE_NANOS_MAX = TimeUnit.MINUTES.toNanos(1);

  private final SessionId id;
  private final Set<Long> completedOutOfOrder = new HashSet<>();
  private long nextSequence = 1;
  private long completedBelow = 1;
  private long lastUsedNanos;
  private boolean expired;

  ClientSession(SessionId id, long nowNanos) {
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
    return new Operation.Write(id, sequence, completedBelow, mutations);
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

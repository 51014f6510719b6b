package io.twoshape.postgres.replication;

import java.util.concurrent.TimeUnit;

/**
 * Detects a file's transaction that outlasts {@code wal_sender_timeout} at the standby. An apply
 * worker does not answer while it replays a statement, so the primary would end each attempt before
 * it has sent the rest of the transaction.
 */
final class ReplayTimer {
  private boolean isPending;
  private long startNanos;

  /** Returns whether the standby lacked a transaction at the last call of {@link #isOverdue}. */
  boolean isPending() {
    return isPending;
  }

  boolean isOverdue(StandbyObserver observer) {
    if (!isPending) {
      startNanos = System.nanoTime();
    }
    isPending = observer.findPendingTransaction().isPresent();
    return isPending
        && observer
            .primary()
            .queryBoolean(
                "SELECT setting::bigint BETWEEN 1 AND ? FROM pg_settings WHERE name = 'wal_sender_timeout'",
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }
}

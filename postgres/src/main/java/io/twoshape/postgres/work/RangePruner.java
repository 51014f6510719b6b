package io.twoshape.postgres.work;

import io.twoshape.postgres.sql.SqlSession;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads each converted range once more, which prunes its pages and sets their hint bits while they
 * are still dirty. After a checkpoint, the first reader would log and write every page again. It is
 * thread-safe.
 */
final class RangePruner {
  /** By then the range's commit is flushed, and the other workers' snapshots are newer. */
  private static final Duration DELAY = Duration.ofMillis(250);

  /** More than one, so that the queue shrinks again after a burst. */
  private static final int RANGES_PER_CALL_MAX = 2;

  private record Entry(KeyRange range, long dueNanos) {}

  private final Queue<Entry> entries = new ArrayDeque<>();

  /** Queues {@code converted}, and reads earlier ranges that are due. */
  void pruneEarlierRanges(SqlSession session, KeyRange converted) {
    synchronized (this) {
      entries.removeIf(entry -> !entry.range().table().equals(converted.table()));
      entries.add(new Entry(converted, System.nanoTime() + DELAY.toNanos()));
    }
    for (int count = 0; count < RANGES_PER_CALL_MAX; count++) {
      KeyRange range = pollDueRange();
      if (range == null) {
        return;
      }
      range.readRows(session);
    }
  }

  private synchronized @Nullable KeyRange pollDueRange() {
    return entries.isEmpty() || entries.element().dueNanos() - System.nanoTime() > 0
        ? null
        : entries.remove().range();
  }
}

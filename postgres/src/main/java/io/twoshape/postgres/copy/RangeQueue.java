package io.twoshape.postgres.copy;

import io.twoshape.core.driver.WorkOrder;
import io.twoshape.core.driver.WorkPriority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Hands the pending pages to the workers in short ranges, at a limited rate. A worker waits between
 * ranges, when it holds no lock. It is thread-safe.
 */
final class RangeQueue {
  /** Such a range takes about a second, and its few round trips add little to that. */
  private static final long SPEED_RANGE_BYTES = 32 << 20;

  /** The pacer can react only between ranges. */
  private static final long LATENCY_RANGE_BYTES = 8 << 20;

  /** Under a rate limit, a range has the rows of about this time, if each has {@code ROW_BYTES}. */
  private static final double RANGE_SECONDS = 0.5;

  private static final int ROW_BYTES = 100;

  /** A new rate limit takes effect within this time. */
  private static final Duration SLEEP_TIME_MAX = Duration.ofMillis(100);

  private final Deque<PageRange> pending;
  private final Supplier<WorkOrder> work;
  private double excessRowCount;
  private long updateNanos = System.nanoTime();
  private volatile boolean closed;

  RangeQueue(Collection<PageRange> pending, Supplier<WorkOrder> work) {
    this.pending = new ArrayDeque<>(pending);
    this.work = work;
  }

  synchronized boolean hasRange() {
    return !pending.isEmpty() && !closed;
  }

  synchronized Optional<PageRange> takeRange() {
    PageRange first = pending.pollFirst();
    if (first == null || closed) {
      return Optional.empty();
    }
    WorkOrder order = work.get();
    long byteCount =
        order.priority() == WorkPriority.SPEED ? SPEED_RANGE_BYTES : LATENCY_RANGE_BYTES;
    if (order.rowsPerSecondMax() != 0) {
      byteCount =
          Math.min(byteCount, (long) (order.rowsPerSecondMax() * RANGE_SECONDS * ROW_BYTES));
    }
    long end = first.start() + Math.max(1, byteCount / first.table().pageBytes());
    if (end >= first.end()) {
      return Optional.of(first);
    }
    pending.addFirst(new PageRange(first.table(), end, first.end()));
    return Optional.of(new PageRange(first.table(), first.start(), end));
  }

  /** Returns once the rate limit allows the rows so far, and {@code rowCount} more. */
  void awaitRate(long rowCount) throws InterruptedException {
    for (long nanos = addRows(rowCount); nanos > 0 && !closed; nanos = addRows(0)) {
      Thread.sleep(Duration.ofNanos(Math.min(nanos, SLEEP_TIME_MAX.toNanos())));
    }
  }

  /** Hands out no further range. */
  void close() {
    closed = true;
  }

  /** Returns the nanoseconds until the rate limit allows the rows. */
  private synchronized long addRows(long rowCount) {
    double rate = work.get().rowsPerSecondMax();
    long nowNanos = System.nanoTime();
    excessRowCount =
        rate == 0
            ? 0
            : Math.max(0, excessRowCount + rowCount - rate * (nowNanos - updateNanos) / 1e9);
    updateNanos = nowNanos;
    return rate == 0 ? 0 : (long) (excessRowCount / rate * 1e9);
  }
}

package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import java.time.Duration;

/**
 * The exclusive lock on a migrating table. Clients queue behind the request, so it waits only for
 * twoshape.control.lock_timeout_ms. An instance lengthens that wait for a rollback, which
 * overlapping transactions would otherwise keep from closing the target shape.
 */
public final class TableLock {
  private static final Duration TIMEOUT_MIN = Duration.ofMillis(50);
  private static final Duration TIMEOUT_MAX = Duration.ofSeconds(2);
  private static final int GROWTH_FACTOR = 3;

  /** Behind one very long transaction, long waits take at most a tenth of the time. */
  private static final int BACKOFF_FACTOR = 9;

  private static final String LOCK_NOT_AVAILABLE = "55P03";

  private Duration timeout = TIMEOUT_MIN;
  private Duration longTimeout = TIMEOUT_MIN;
  private long longWaitNanos = System.nanoTime();

  /**
   * Runs one try of {@code transaction}, which builds its statements with {@link
   * #formatRollbackLock}.
   */
  public void runTransaction(Runnable transaction) {
    boolean longWait = System.nanoTime() - longWaitNanos >= 0;
    timeout = longWait ? longTimeout : TIMEOUT_MIN;
    try {
      transaction.run();
      longTimeout = TIMEOUT_MIN;
      longWaitNanos = System.nanoTime();
    } catch (DatabaseException e) {
      if (longWait && e.getSqlState().equals(LOCK_NOT_AVAILABLE)) {
        longWaitNanos = System.nanoTime() + BACKOFF_FACTOR * timeout.toNanos();
        longTimeout =
            Duration.ofMillis(Math.min(GROWTH_FACTOR * timeout.toMillis(), TIMEOUT_MAX.toMillis()));
      }
      throw e;
    }
  }

  String formatRollbackLock(ShapeLayout layout) {
    return formatLock(layout.stored().quoteName(), layout.quoteViewName(), timeout);
  }

  static String formatLock(ShapeLayout layout) {
    return formatLock(layout.stored().quoteName(), layout.quoteViewName(), Duration.ZERO);
  }

  static String formatLock(String table, String view, Duration longTimeout) {
    return "SELECT twoshape.lock_table(%s, %s, %s);\n"
        .formatted(Sql.quoteText(table), Sql.quoteText(view), longTimeout.toMillis());
  }
}

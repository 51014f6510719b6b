package io.twoshape.postgres.shape;

import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.Sql;
import java.time.Duration;

/**
 * One thread's exclusive lock on a migrating table. Clients queue behind the request, so its
 * timeout starts short. It grows with each failure, or overlapping transactions would starve it.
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

  /** Runs one try of {@code transaction}, which builds its statements with {@link #formatLock}. */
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

  String formatLock(ShapeLayout layout) {
    return formatLock(layout.stored().quoteName(), layout.quoteViewName());
  }

  String formatLock(String table, String view) {
    return "SELECT twoshape.lock_table(%s, %s, %s);\n"
        .formatted(Sql.quoteText(table), Sql.quoteText(view), timeout.toMillis());
  }
}

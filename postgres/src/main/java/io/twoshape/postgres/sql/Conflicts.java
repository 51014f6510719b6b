package io.twoshape.postgres.sql;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Repeats work that runs beside the driver, and that no reconciler repeats. See {@link
 * DatabaseException#isConflict}.
 */
public final class Conflicts {
  private static final int ATTEMPT_COUNT_MAX = 10;

  /** The driver changes objects in series, so an immediate attempt would meet the next change. */
  private static final Duration DELAY_INCREMENT = Duration.ofMillis(20);

  private Conflicts() {}

  /** Returns the result of {@code action}, whose failed attempts must have no effect. */
  public static <T> T callWithRetries(Supplier<T> action) {
    return callWithRetries(action, () -> true);
  }

  /** {@code isUndone} tests whether the attempt that has just failed has had no effect. */
  static <T> T callWithRetries(Supplier<T> action, BooleanSupplier isUndone) {
    for (int attempt = 1; ; attempt++) {
      try {
        return action.get();
      } catch (DatabaseException e) {
        if (!e.isConflict() || attempt == ATTEMPT_COUNT_MAX || !isUndone.getAsBoolean()) {
          throw e;
        }
        Uninterruptibles.sleepUninterruptibly(DELAY_INCREMENT.multipliedBy(attempt));
      }
    }
  }
}

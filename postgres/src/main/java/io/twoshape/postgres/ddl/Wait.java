package io.twoshape.postgres.ddl;

import com.google.common.base.Stopwatch;
import io.twoshape.postgres.sql.DatabaseException;
import java.time.Duration;

/** Paces the attempts of one wait, and ends them after {@link DdlOptions#timeout}. */
final class Wait {
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  private final DdlOptions options;
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private String reportedReason = "";

  Wait(DdlOptions options) {
    this.options = options;
  }

  /** Sleeps for {@code delay}, or throws {@link DatabaseException} with {@code reason}. */
  void delayAttempt(String reason, Duration delay) throws InterruptedException {
    if (stopwatch.elapsed().compareTo(options.timeout()) >= 0) {
      throw new DatabaseException(
          "timed out after %d s: %s".formatted(options.timeout().toSeconds(), reason));
    }
    if (stopwatch.elapsed().compareTo(REPORT_DELAY) >= 0 && !reason.equals(reportedReason)) {
      reportedReason = reason;
      options.onWait().accept(reason);
    }
    Thread.sleep(delay);
  }
}

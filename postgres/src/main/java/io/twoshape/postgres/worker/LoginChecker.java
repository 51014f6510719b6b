package io.twoshape.postgres.worker;

import io.twoshape.core.driver.DatabaseProbe;
import io.twoshape.core.driver.DatabaseProbe.Database;
import io.twoshape.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;

/**
 * Finds out whether this node could steer the databases, before a cutover makes it a voter. It is
 * used on the event loop.
 */
final class LoginChecker {
  private static final Duration SUCCESS_INTERVAL = Duration.ofMinutes(1);
  private static final Duration FAILURE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private final EventLoop loop;
  private final DatabaseProbe probe;
  private final List<Database> databases;
  private List<Database> lastFailures = List.of();
  private List<Database> repeatedFailures = List.of();
  private boolean isProbing;
  private long nextProbeNanos;
  private long probedRequestId;
  private long answeredRequestId;

  LoginChecker(EventLoop loop, DatabaseProbe probe, List<Database> databases) {
    this.loop = loop;
    this.probe = probe;
    this.databases = databases;
    nextProbeNanos = loop.nanoTime();
  }

  /** Returns the databases at which the last two logins have failed. */
  List<Database> listFailures() {
    return repeatedFailures;
  }

  long getAnsweredRequestId() {
    return answeredRequestId;
  }

  /** A new {@code requestId} makes a probe due at once. */
  void probeIfDue(long requestId) {
    if (isProbing || (requestId == probedRequestId && loop.nanoTime() - nextProbeNanos < 0)) {
      return;
    }
    isProbing = true;
    probedRequestId = requestId;
    probe.findUnreachable(
        databases,
        TIMEOUT,
        failures -> {
          isProbing = false;
          repeatedFailures = failures.stream().filter(lastFailures::contains).toList();
          lastFailures = failures;
          answeredRequestId = repeatedFailures.equals(failures) ? requestId : answeredRequestId;
          nextProbeNanos =
              loop.nanoTime()
                  + (failures.isEmpty() ? SUCCESS_INTERVAL : FAILURE_INTERVAL).toNanos();
        });
  }
}

package io.twoshape.client.routing;

import java.time.Duration;

/**
 * The limits of a {@link RequestRouter}.
 *
 * @param timeout how long a call is retried
 * @param outstandingCallCountMax the number of unfinished calls at which a new one is refused with
 *     OVERLOADED
 * @param mirrorsRequests false for a measuring tool, which the mirror gate must not count as an app
 *     server
 */
public record RouterSettings(
    Duration timeout, int outstandingCallCountMax, boolean mirrorsRequests) {
  /** A longer timeout would overflow a deadline in nanoseconds, so it is shortened to this. */
  private static final Duration TIMEOUT_MAX = Duration.ofDays(36_500);

  public static final RouterSettings DEFAULT = new RouterSettings(Duration.ofSeconds(10), 16_384);

  public RouterSettings {
    if (outstandingCallCountMax < 1) {
      throw new IllegalArgumentException(
          "outstandingCallCountMax " + outstandingCallCountMax + " must be positive");
    }
    timeout = normalizeTimeout(timeout);
  }

  public RouterSettings(Duration timeout, int outstandingCallCountMax) {
    this(timeout, outstandingCallCountMax, true);
  }

  static Duration normalizeTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout " + timeout + " must be positive");
    }
    return timeout.compareTo(TIMEOUT_MAX) > 0 ? TIMEOUT_MAX : timeout;
  }

  public RouterSettings withTimeout(Duration newTimeout) {
    return new RouterSettings(newTimeout, outstandingCallCountMax, mirrorsRequests);
  }

  public RouterSettings withMirroring(boolean enabled) {
    return new RouterSettings(timeout, outstandingCallCountMax, enabled);
  }
}

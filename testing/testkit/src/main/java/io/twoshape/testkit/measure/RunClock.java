package io.twoshape.testkit.measure;

import io.twoshape.server.ClusterException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Microseconds since 1970, read from the wall clock once and monotonic from then on. */
public final class RunClock {
  private static final long OFFSET_MICROS = measureOffset();

  private RunClock() {}

  public static long readMicros() {
    return OFFSET_MICROS + System.nanoTime() / 1000;
  }

  public static double measureSecondsSince(long startMicros) {
    return (readMicros() - startMicros) / 1e6;
  }

  /** Sleeps for {@code duration}, or not at all if it is negative. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("the run was interrupted", e);
    }
  }

  private static long measureOffset() {
    Instant now = Instant.now();
    long monotonicMicros = System.nanoTime() / 1000;
    return ChronoUnit.MICROS.between(Instant.EPOCH, now) - monotonicMicros;
  }
}

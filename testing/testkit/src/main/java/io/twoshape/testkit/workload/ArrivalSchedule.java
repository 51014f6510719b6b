package io.twoshape.testkit.workload;

import java.util.function.LongConsumer;
import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * The intended send times of an open-loop Poisson process, in microseconds from its start. They
 * never depend on replies or on when the caller polls.
 */
final class ArrivalSchedule {
  private static final long ZERO_RATE_STEP_MICROS = 10_000;

  private final RandomGenerator random;
  private final LongToDoubleFunction computeRatePerSecond;
  private double nextMicros;

  ArrivalSchedule(RandomGenerator random, LongToDoubleFunction computeRatePerSecond) {
    this.random = random;
    this.computeRatePerSecond = computeRatePerSecond;
  }

  long getNextMicros() {
    return (long) nextMicros;
  }

  /**
   * Passes up to {@code countMax} arrivals that are due by {@code nowMicros} to {@code onArrival}.
   */
  void takeDueArrivals(long nowMicros, int countMax, LongConsumer onArrival) {
    for (int i = 0; i < countMax && getNextMicros() <= nowMicros; i++) {
      double rate = computeRatePerSecond.applyAsDouble(getNextMicros());
      if (rate > 0) {
        onArrival.accept(getNextMicros());
        nextMicros += random.nextExponential() * 1e6 / rate;
      } else {
        nextMicros += ZERO_RATE_STEP_MICROS;
      }
    }
  }
}

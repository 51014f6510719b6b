package io.twoshape.postgres.routing;

import java.time.Duration;

/**
 * The state that one pool should have in every PgBouncer process.
 *
 * @param version orders the targets of all routers of one PgBouncer; 0 if the pool never switches
 * @param sinceNanos the {@link System#nanoTime} at which it was requested
 */
record PoolTarget(PoolLine line, boolean paused, long version, long sinceNanos) {
  static PoolTarget createRouted(PoolLine line, long epoch) {
    return new PoolTarget(line, false, 2 * epoch + 1, System.nanoTime());
  }

  static PoolTarget createFixed(PoolLine line) {
    return new PoolTarget(line, false, 0, System.nanoTime());
  }

  /** It precedes the opening of {@code epoch}, which a former primary can report while closed. */
  PoolTarget withPause(long epoch) {
    return paused && version >= 2 * epoch
        ? this
        : new PoolTarget(line, true, Math.max(version, 2 * epoch), System.nanoTime());
  }

  boolean isOlderThan(Duration age) {
    return System.nanoTime() - sinceNanos > age.toNanos();
  }

  boolean isFixed() {
    return version == 0;
  }
}

package io.twoshape.checker;

import java.time.Duration;

/**
 * The settings of one check.
 *
 * @param pauseLimit the longest write pause that P5 allows
 * @param passBytesMax the encoded entries that one thread holds in memory; a larger partition is
 *     read in several passes
 * @param searchStateCountMax the states that one row's search may hold before the row is undecided
 */
public record CheckOptions(
    Duration pauseLimit, int threadCount, long passBytesMax, int searchStateCountMax) {

  // Decoded entries take about five times their encoded size, and the collector needs headroom.
  private static final long HEAP_BYTES_PER_THREAD = 512 << 20;

  public static final CheckOptions DEFAULT =
      new CheckOptions(
          Duration.ofSeconds(2),
          Math.clamp(
              Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD - 1,
              1,
              Runtime.getRuntime().availableProcessors()),
          64 << 20,
          300_000);

  public CheckOptions {

    if (threadCount < 1) {
      throw new IllegalArgumentException("thread count " + threadCount + " is less than 1");
    }
    if (searchStateCountMax < 1) {
      throw new IllegalArgumentException("search limit " + searchStateCountMax + " is less than 1");
    }
  }

  public CheckOptions withPauseLimit(Duration limit) {
    return new CheckOptions(limit, threadCount, passBytesMax, searchStateCountMax);
  }

  public CheckOptions withSearchStateCountMax(int count) {
    return new CheckOptions(pauseLimit, threadCount, passBytesMax, count);
  }
}

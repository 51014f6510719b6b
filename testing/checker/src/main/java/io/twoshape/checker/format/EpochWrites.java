package io.twoshape.checker.format;

import io.twoshape.core.cluster.Site;

/**
 * The time bounds of all writes that one site acknowledged in one epoch. They are kept outside the
 * partitions, so that a check of any partition compares the sites over all shards.
 */
public record EpochWrites(
    long epoch, Site site, long writeCount, long firstCompletedMicros, long lastSentMicros) {
  /** Returns the bounds after each write's interval has grown by {@code micros} at both ends. */
  EpochWrites widenIntervals(long micros) {
    return new EpochWrites(
        epoch, site, writeCount, firstCompletedMicros + micros, lastSentMicros - micros);
  }

  EpochWrites mergeWith(EpochWrites other) {
    return new EpochWrites(
        epoch,
        site,
        writeCount + other.writeCount,
        Math.min(firstCompletedMicros, other.firstCompletedMicros),
        Math.max(lastSentMicros, other.lastSentMicros));
  }
}

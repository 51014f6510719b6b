package io.twoshape.postgres.controller;

import io.twoshape.core.driver.ShapeUsage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long one shard has been sampled without a use of each shape.
 *
 * @param sampledMillis the time of a shape that no sample has shown
 * @param millisByShape the times of the other shapes
 */
record QuietTimes(long sampledMillis, Map<String, Long> millisByShape) {
  static final QuietTimes ZERO = new QuietTimes(0, Map.of());

  Duration getQuietTime(String table, String shape) {
    return Duration.ofMillis(millisByShape.getOrDefault(formatKey(table, shape), sampledMillis));
  }

  /** Adds a sample that has shown {@code usages}, {@code elapsedMillis} after the last one. */
  QuietTimes addSample(long elapsedMillis, List<ShapeUsage> usages) {
    Map<String, Long> times = new HashMap<>(millisByShape);
    times.replaceAll((_, millis) -> millis + elapsedMillis);
    usages.forEach(usage -> times.put(formatKey(usage.table(), usage.shape()), 0L));
    return new QuietTimes(sampledMillis + elapsedMillis, Map.copyOf(times));
  }

  /** Returns whether this claims a longer time than {@code other} for some shape. */
  boolean exceeds(QuietTimes other) {
    return sampledMillis > other.sampledMillis
        || other.millisByShape.entrySet().stream()
            .anyMatch(
                entry ->
                    millisByShape.getOrDefault(entry.getKey(), sampledMillis) > entry.getValue());
  }

  private static String formatKey(String table, String shape) {
    return table + " " + shape;
  }
}
